//! etcd's TLS and credentials.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use clap::Parser;
use etcd_client::Permission;
use http_body_util::{Either, Empty};
use hyper::body::Incoming;
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use instep_storage::{Error, EtcdArgs, Ledger};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::cluster::{Etcd, PATIENCE};
use crate::ledger::{assert_holds, fill};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    args: EtcdArgs,
}

async fn open(flags: &str) -> Result<Ledger, Error> {
    Ledger::etcd(&Flags::parse_from(["instep"].into_iter().chain(flags.split(' '))).args).await
}

async fn refusal(flags: &str) -> String {
    open(flags).await.unwrap().read(0).await.unwrap_err().to_string()
}

fn save(etcd: &Etcd, name: &str, text: &str) -> String {
    let path: PathBuf = etcd.dir.path().join(name);
    std::fs::write(&path, text).unwrap();
    path.display().to_string()
}

fn authority(name: &str) -> CertifiedIssuer<'static, KeyPair> {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.distinguished_name.push(DnType::CommonName, name);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

#[tokio::test]
async fn tls_checks_both_sides() {
    let mut etcd = Etcd::unstarted(1);
    let (address, issuer, pair) = (etcd.cluster.members[0].client, authority("ours"), KeyPair::generate().unwrap());
    let cert = CertificateParams::new([address.ip().to_string()]).unwrap().signed_by(&pair, &issuer).unwrap();
    let (ca, other_ca) = (save(&etcd, "ca", &issuer.pem()), save(&etcd, "other", &authority("theirs").pem()));
    let (cert, key) = (save(&etcd, "cert", &cert.pem()), save(&etcd, "key", &pair.serialize_pem()));

    let (plain, url) = (etcd.cluster.fresh(0), format!("https://{address}"));
    let mut command = Command::new(plain.get_program());
    command.args(plain.get_args().map(|arg| if *arg == *format!("http://{address}") { url.as_ref() } else { arg }));
    command.args(["--client-cert-auth", "--trusted-ca-file", &ca, "--cert-file", &cert, "--key-file", &key]);
    etcd.spawn(0, command);

    let identity = format!("--etcd-cert {cert} --etcd-key {key}");
    let (ledger, start) = (open(&format!("--etcd {url} --etcd-ca {ca} {identity}")).await.unwrap(), Instant::now());
    while let Err(error) = ledger.read(0).await {
        assert!(start.elapsed() < PATIENCE, "{error}");
    }
    fill(&ledger, 0..3).await;

    let (anonymous, distrustful) =
        (format!("--etcd {url} --etcd-ca {ca}"), format!("--etcd {url} --etcd-ca {other_ca} {identity}"));
    let (_, error) = tokio::join!(refusal(&anonymous), refusal(&distrustful));
    assert!(error.contains("certificate"), "{error}");

    for wrong in [
        format!("--etcd http://{address} --etcd-ca {ca}"),
        format!("--etcd {url} --etcd-cert {cert} --etcd-key {ca}"),
        format!("--etcd ftp://{address}"),
    ] {
        assert!(matches!(open(&wrong).await, Err(Error::Config(_))), "{wrong}");
    }
}

#[tokio::test]
async fn a_user_needs_the_password_and_only_the_prefix_and_outlasts_a_restart() {
    let mut etcd = Etcd::start(1);
    let mut admin = etcd.client(0).await;
    for name in ["root", "job"] {
        admin.role_add(name).await.unwrap();
        admin.user_add(name, "secret", None).await.unwrap();
        admin.user_grant_role(name, name).await.unwrap();
    }
    admin.role_grant_permission("job", Permission::read_write("/instep/").with_prefix()).await.unwrap();
    admin.auth_enable().await.unwrap();

    let anonymous = format!("--etcd {}", etcd.cluster.members[0].client);
    let login =
        |password| format!("{anonymous} --etcd-user job --etcd-password-file {}", save(&etcd, password, password));
    let (right, wrong) = (login("secret\n"), login("guess"));
    let ledger = open(&right).await.unwrap();
    fill(&ledger, 0..3).await;
    ledger.pulse(false).await.unwrap();
    ledger.compact(1).await.unwrap();

    let (_, error) = tokio::join!(refusal(&anonymous), refusal(&wrong));
    assert!(error.contains("invalid user ID or password") && !error.contains("guess"), "{error}");

    // Logins don't survive this.
    etcd.kill(0);
    etcd.restart(0);
    let start = Instant::now();
    while let Err(error) = ledger.read(0).await {
        assert!(start.elapsed() < PATIENCE, "{error}");
    }
    fill(&ledger, 3..5).await;
    assert_holds(&ledger, 0, 1..5).await;
}

/// A proxy that refuses compaction, as etcd does for every user but root since 3.4.42, 3.5.28 and 3.6.9.
async fn refusing_compaction(etcd: SocketAddr) -> SocketAddr {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let client = Client::builder(TokioExecutor::new()).http2_only(true).build_http::<Incoming>();
    let service = hyper::service::service_fn(move |mut request: hyper::Request<Incoming>| {
        let client = client.clone();
        async move {
            if request.uri().path() == "/etcdserverpb.KV/Compact" {
                let refusal = tonic::Status::permission_denied("etcdserver: permission denied");
                return Ok(refusal.into_http::<Empty<bytes::Bytes>>().map(Either::Left));
            }
            *request.uri_mut() = format!("http://{etcd}{}", request.uri().path()).parse().unwrap();
            client.request(request).await.map(|response| response.map(Either::Right))
        }
    });
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            tokio::spawn(server.serve_connection(TokioIo::new(socket), service.clone()));
        }
    });
    address
}

#[tokio::test]
async fn an_etcd_that_refuses_compaction_is_named_with_the_remedy_and_still_keeps_the_ledger() {
    let etcd = Etcd::start(1);
    etcd.ledger().await.check_compaction().await.unwrap();
    let flags = format!("--etcd {}", refusing_compaction(etcd.cluster.members[0].client).await);
    let ledger = open(&flags).await.unwrap();
    fill(&ledger, 0..3).await;
    for refused in [ledger.check_compaction().await, ledger.compact(1).await] {
        assert!(matches!(refused, Err(Error::Config(why)) if why.contains("--auto-compaction-retention")));
    }
    assert_holds(&ledger, 0, 1..3).await;
    open(&format!("{flags} --etcd-keep-history")).await.unwrap().check_compaction().await.unwrap();
}
