//! Addresses, as every command takes them.

/// Spaces around it are dropped, since a list is often written as `A, B`.
pub fn host_and_port(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    let sound = text.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    if sound { Ok(text.into()) } else { Err("expected HOST:PORT") }
}
