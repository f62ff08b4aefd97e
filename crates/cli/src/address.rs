//! Addresses and paths, as every command takes them.

use std::net::Ipv6Addr;
use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};

/// Spaces around it are dropped, since a list is often written as `A, B`.
pub fn host_and_port(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    let sound = text.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    if sound { Ok(text.into()) } else { Err("expected HOST:PORT") }
}

/// A host to which a port will be added. An IPv6 address gets its brackets.
pub fn host(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    if text.parse::<Ipv6Addr>().is_ok() {
        Ok(format!("[{text}]"))
    } else if text.is_empty() || (text.contains(':') && !text.ends_with(']')) {
        Err("expected a host without a port, since the port is that of --listen")
    } else {
        Ok(text.into())
    }
}

/// A URL would be taken for a folder named `s3:`, while its user believes that the data is in the bucket.
pub fn local_path() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| match path.to_string_lossy().contains("://") {
        true => Err("expected a path on this machine, and not a URL\nhint: a store is named with --store"),
        false => Ok(path),
    })
}
