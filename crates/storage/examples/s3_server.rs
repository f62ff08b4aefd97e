//! A real S3 server (s3s-fs) for the tests that run whole jobs: `s3_server HOST:PORT DIR`.
//!
//! Each folder of DIR is a bucket. The key is `id` and its secret is `secret`. Nothing is synced.

use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tokio::net::TcpListener;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [address, root] = &arguments[..] else { return Err("usage: s3_server HOST:PORT DIR".into()) };
    let mut service = S3ServiceBuilder::new(s3s_fs::FileSystem::new(root).map_err(|error| format!("{error:?}"))?);
    service.set_auth(SimpleAuth::from_single("id", "secret"));
    let (service, listener) = (service.build(), TcpListener::bind(address).await?);
    loop {
        let (socket, _) = listener.accept().await?;
        socket.set_nodelay(true)?;
        let server = Builder::new(TokioExecutor::new());
        tokio::spawn(server.serve_connection(TokioIo::new(socket), service.clone()).into_owned());
    }
}
