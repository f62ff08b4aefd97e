//! The two halves of a TLS connection. rustls decrypts each record where the socket has put it.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustls::split::{ReceiveTraffic, ReceiveTrafficState, SendTraffic};
use rustls::{Connection, SideData, Tcp, TlsInputBuffer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::{Binding, EXPORTER_LABEL, Halves};
use crate::socket::Socket;

/// So much is encrypted for one system call. A part of a stripe fits.
const WRITE_BYTES: usize = 288 << 10;
/// Shorter slices share a record.
const SHORT_BYTES: usize = 4 << 10;
/// The input doubles whenever a read fills it, so a quiet connection keeps a small one.
const INPUT_BYTES: Range<usize> = 4 << 10..288 << 10;

/// Runs the handshake, of which `output` has the first bytes.
pub async fn establish<Side: SideData>(
    mut connection: Connection<Side, Tcp>,
    mut output: Vec<u8>,
    mut socket: Socket,
) -> io::Result<Halves>
where
    ReceiveTraffic<Side>: Send + Unpin,
{
    let (mut input, mut early) = (Input::default(), Vec::new());
    loop {
        socket.write_all(&std::mem::take(&mut output)).await?;
        if !connection.is_handshaking() {
            break;
        }
        std::future::poll_fn(|cx| input.poll_fill(&mut socket, cx)).await?;
        connection.read_tls(&mut input, &mut output).handle_all(&mut early).map_err(invalid)?;
    }
    let binding: Binding =
        connection.exporter().and_then(|it| it.derive(EXPORTER_LABEL, None, [0; 32])).map_err(invalid)?;
    let halves = connection.split().map_err(invalid)?;
    // What has come with the end of the handshake is read first.
    let (plain, unread) = (0..early.len(), input.slice_mut());
    early.extend_from_slice(unread);
    let input = Input { unread: plain.end..early.len(), bytes: early };
    let read = Decrypting { socket: socket.clone(), traffic: Some(halves.receive), input, plain };
    let write = Encrypting { socket, traffic: Some(halves.send), output: Vec::new(), written: 0 };
    Ok(Halves { read: Box::new(read), write: Box::new(write), binding })
}

fn invalid(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

#[derive(Default)]
struct Input {
    bytes: Vec<u8>,
    unread: Range<usize>,
}

impl Input {
    fn poll_fill(&mut self, socket: &mut Socket, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let was_filled = self.unread.end == self.bytes.len();
        if self.unread.is_empty() || was_filled {
            self.bytes.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
        }
        if was_filled {
            self.bytes.resize((2 * self.bytes.len()).clamp(INPUT_BYTES.start, INPUT_BYTES.end), 0);
        }
        let mut room = ReadBuf::new(&mut self.bytes[self.unread.end..]);
        ready!(Pin::new(socket).poll_read(cx, &mut room))?;
        self.unread.end += room.filled().len();
        Poll::Ready(if room.filled().is_empty() { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }
}

impl TlsInputBuffer for Input {
    fn slice_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.unread.clone()]
    }

    fn discard(&mut self, bytes: usize) {
        self.unread.start += bytes;
    }

    fn received_close_notify(&mut self) {}

    fn has_seen_eof(&self) -> bool {
        false
    }
}

struct Decrypting<Side: SideData> {
    socket: Socket,
    /// `None` after the end or an error.
    traffic: Option<ReceiveTraffic<Side>>,
    input: Input,
    /// The bytes of the input that are decrypted, and have yet to be handed out.
    plain: Range<usize>,
}

impl<Side: SideData> Decrypting<Side> {
    /// Decrypts the next record, and returns whether that must first be read.
    fn lacks_input(&mut self, traffic: ReceiveTraffic<Side>) -> io::Result<bool> {
        let base = self.input.bytes.as_ptr().addr();
        let mut state = traffic.read(&mut self.input).map_err(invalid)?;
        let lacks_input = matches!(state, ReceiveTrafficState::ReadMore(_));
        if let ReceiveTrafficState::Available(record) = &mut state {
            let plain = record.data().as_ptr_range();
            self.plain = plain.start.addr() - base..plain.end.addr() - base;
        }
        self.traffic = resume(state);
        Ok(lacks_input)
    }
}

fn resume<Side: SideData>(state: ReceiveTrafficState<'_, Side>) -> Option<ReceiveTraffic<Side>> {
    match state {
        ReceiveTrafficState::Available(record) => resume(record.into_next()),
        // The answer to a change of keys goes out with the next write.
        ReceiveTrafficState::FlushSender(flush) => resume(flush.into_next()),
        ReceiveTrafficState::ReadMore(traffic) => Some(traffic),
        ReceiveTrafficState::CloseNotify => None,
    }
}

impl<Side: SideData> AsyncRead for Decrypting<Side>
where
    Self: Unpin,
{
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.plain.is_empty() {
            let Some(traffic) = this.traffic.take() else { return Poll::Ready(Ok(())) };
            if this.lacks_input(traffic)? {
                ready!(this.input.poll_fill(&mut this.socket, cx))?;
            }
        }
        let len = this.plain.len().min(out.remaining());
        out.put_slice(&this.input.bytes[this.plain.start..][..len]);
        this.plain.start += len;
        Poll::Ready(Ok(()))
    }
}

/// It sends nothing before it is flushed or has [`WRITE_BYTES`].
struct Encrypting {
    socket: Socket,
    /// `None` once it is shut down.
    traffic: Option<SendTraffic>,
    output: Vec<u8>,
    written: usize,
}

impl AsyncWrite for Encrypting {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.output.len() >= WRITE_BYTES {
            ready!(self.as_mut().poll_flush(cx))?;
        }
        let Self { traffic: Some(traffic), output, .. } = &mut *self else {
            return Poll::Ready(Err(io::ErrorKind::NotConnected.into()));
        };
        let room = WRITE_BYTES - output.len();
        let wanted = slices.iter().map(|slice| slice.len()).sum::<usize>().min(room);
        output.reserve(wanted + wanted / 256 + 256);
        let mut short = Vec::new();
        for slice in slices.iter().take_while(|slice| slice.len() < SHORT_BYTES) {
            short.extend_from_slice(slice);
            if short.len() >= room {
                break;
            }
        }
        let long = || slices.iter().find(|slice| !slice.is_empty()).map_or(&[][..], |it| &it[..it.len().min(room)]);
        let plain = if short.is_empty() { long() } else { &short };
        Poll::Ready(traffic.write(plain.into(), output).map(|()| plain.len()).map_err(invalid))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, output, written, .. } = &mut *self;
        while *written < output.len() {
            match ready!(Pin::new(&mut *socket).poll_write(cx, &output[*written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                more => *written += more,
            }
        }
        // The next connection's records get this memory while it is in the cache.
        (*output, *written) = (Vec::new(), 0);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(traffic) = self.traffic.take() {
            traffic.close(&mut self.output).map_err(invalid)?;
        }
        ready!(self.as_mut().poll_flush(cx))?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
