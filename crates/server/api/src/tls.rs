//! TLS on the API's port, which serves both other nodes and everybody else.
//!
//! A node proves itself with the cluster's certificate, so it sends no secret that whoever it calls
//! could keep. Only a caller that says that it is a node is asked for one, since a browser would
//! put the question to its user.

use ironfield_server_net::Keys;
use ironfield_server_net::keys::NodeCertificate;
use ironfield_server_rpc::peer_client::NODE_PROTOCOL;
use rustls::ServerConfig;
use rustls::server::Acceptor;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

const CHECK_EVERY: Duration = Duration::from_millis(250);

/// Shakes hands with a caller that dialled `local`, and returns its certificate if it is a node.
pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
    keys: &Keys,
    socket: S,
    local: IpAddr,
) -> io::Result<(TlsStream<S>, Option<NodeCertificate>)> {
    let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
    let is_node = start.client_hello().alpn().into_iter().flatten().any(|it| it == NODE_PROTOCOL);
    let mut config =
        if is_node { ServerConfig::clone(&keys.peer_server()) } else { keys.api_tls(local) };
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let stream = start.into_stream(Arc::new(config)).await?;
    let certificate = stream.get_ref().1.peer_certificates().map(NodeCertificate::of);
    Ok((stream, certificate))
}

/// Returns once the authority of a node's certificate has been retired. An honest node has made
/// new connections long before, because it does so whenever its keys change.
pub async fn until_retired(keys: &Keys, certificate: &NodeCertificate) -> io::Error {
    let mut checked = 0;
    loop {
        let version = keys.version();
        if std::mem::replace(&mut checked, version) != version && !keys.accepts_node(certificate) {
            return io::Error::other("its certificate's authority has been retired");
        }
        tokio::time::sleep(CHECK_EVERY).await;
    }
}
