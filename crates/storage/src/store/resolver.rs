//! Name lookups for a bucket's connections. They go through [`look_up`], so no try has to wait for a whole lookup.

use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use instep_net::look_up;
use object_store::client::{DnsFuture, DnsResolver};

use crate::files;

type Addresses = std::vec::IntoIter<SocketAddr>;

#[derive(Clone, Copy, Debug)]
pub struct Resolver;

/// They come in a random order, which spreads connections over the store's servers. The client sets the port.
async fn addresses(host: String) -> io::Result<Addresses> {
    let mut found = look_up(&format!("{host}:0")).await?;
    found.sort_by_cached_key(|_| files::random());
    Ok(found.into_iter())
}

impl DnsResolver for Resolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        addresses(host.into()).map(|found| Ok(found?.map(|address| address.ip()).collect())).boxed()
    }
}

impl tower::Service<Name> for Resolver {
    type Response = Addresses;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Addresses>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        addresses(name.as_str().into()).boxed()
    }
}
