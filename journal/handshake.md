# Proving the token, and TLS without certificates

Status: current.

**The problem.** Every connection must prove the job's token before anything else is parsed, the token must never
travel, and TLS must need no set-up. Hosts come and go every few seconds, so nothing can be issued to them one by one.

## What was chosen
Fixed-size greetings with a nonce each, then an HMAC-SHA256 each way over the side and both greetings
(`crates/net/src/handshake.rs`). Unless `--no-tls` is given, TLS 1.3 starts after the greetings, under a certificate made at start-up
that nobody checks, and the HMAC also covers the session's exported key. A test puts a second TLS endpoint in the
middle, and both ends refuse it.

These were set aside on reasoning alone; none was built.

| option | why not |
| --- | --- |
| send the token inside TLS | useless without TLS, and with unchecked certificates it goes to whoever answers |
| a certificate authority for the job | files to make and hand out: that is set-up |
| a key pair derived from the token | the listener's public key lets any stranger test guesses offline |
| the listener proves first, saving a round trip | the same: anyone who connects gets an HMAC to test guesses against |
| TLS first, greetings inside it | TLS on one side only would look like a corrupt stream, not like a missing flag |
| a password-authenticated key exchange | would protect weak tokens, for one more cryptographic dependency |

## TLS is on whenever there is a token
TLS was at first behind `--tls`. We reasoned that only someone on the path could abuse a plain connection, and that a
data centre's network has nobody there. That was wrong. An independent review gave a stranger the address of a standby
that had gone, as a cloud does with the addresses of spot machines. An operator's `instep status` dialled it, the
stranger passed the 42-byte greetings and the proof on to the leader, and then sent its own `instep stop` down the
connection. The job stopped. The proof said that someone had the token, but not who was holding the connection. Our tests
had tried replays, reflections and a second TLS endpoint, but never a live relay with the default settings.

| option | |
| --- | --- |
| put the dialled address in the proof | not built: address translation and proxies change it, and someone on the path is not stopped |
| an HMAC on every frame, under a key from the handshake | not built: it is a second record protocol to get right, it costs a pass over every byte as TLS does, and it hides nothing |
| **TLS by default** | the proof already covered the session's exported key, so a relay can only pass on bytes that it can neither read nor change |

A relay can't switch TLS off either. Each end decides from its own flags, refuses a greeting that differs, and signs both
greetings.

A stranger who is dialled still receives one proof, and can test guesses against it offline. So a token must have at
least 16 characters. Length is only a proxy for randomness, but it catches `test` and `secret`, and the error shows how to
make a good token.

## Idle strangers
A plain cap on handshakes lets idle connections fill it. Evicting the oldest at once would let a fleet that reconnects
together evict itself. So the oldest makes way only after 100 ms, and newcomers wait in the kernel's backlog
meanwhile. The cap is a quarter of the descriptor limit, 2,048 at most, so strangers can't starve the job of
descriptors. With a limit of 1,024 (256 handshakes), a real host behind 1,000 idle connections got in after 336 ms
(one run of `tests/flood.rs`, on loopback). From a limit of 4,096 up, a thousand don't fill the cap.

## What this does not give
- With `--no-tls`, someone on the path can read. They, or anyone who is dialled by mistake, can take over a connection
  once it is proved. The frames' checksum is against accidents only.
- Someone who overhears a handshake without TLS, or who is dialled by mistake, can test guesses offline. Tokens must
  be long and random.
- rustls marks its `ring` provider deprecated because it has no post-quantum key exchange. We keep it, since `ring`
  also does the HMAC and is a small build. Traffic recorded today is not safe from a future quantum computer.
- A flood faster than ten times the cap a second fills the backlog and delays new connections. Existing ones go on,
  since incoming handshakes have a thread of their own. A flood can keep that one thread busy.
