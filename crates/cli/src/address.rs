//! Addresses, as every command takes them.

use std::net::Ipv6Addr;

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
