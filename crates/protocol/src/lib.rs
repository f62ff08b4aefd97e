//! Every decision of instep, as pure state machines: no sockets, clocks, threads or disks.
#![forbid(unsafe_code)]

pub mod frame;
pub mod ids;
pub mod piece;
pub mod tensor;

pub use ids::*;

/// The one encoding of everything that is sent or saved.
pub fn encode<T: serde::Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our types encode into memory without fail")
}

/// The inverse of [`encode`], for bytes that may be anything.
pub fn decode<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, postcard::Error> {
    postcard::from_bytes(bytes)
}
