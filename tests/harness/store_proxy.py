"""An HTTP proxy in front of the S3 server, which can be slow, refuse requests, or lose them."""

import contextlib
import http.client
import http.server
import socket
import threading
import time
from collections.abc import Callable, Iterator
from urllib.parse import urlsplit

CHUNK = 32 << 10
CATCH_UP_S = 0.05
"""How much lateness the line makes up for. Otherwise each thread that wakes late would lower its rate."""


class StoreProxy(http.server.ThreadingHTTPServer):
    """Call `cluster.s3()` first. From then on the cluster's new processes reach the store through this."""

    request_queue_size = 128

    def __init__(self, cluster):
        self.target = urlsplit(cluster.env["AWS_ENDPOINT"]).netloc
        #: Bytes a second that all uploads share. `None` is no limit.
        self.upload_rate: float | None = None
        #: Is given a request's method ("LIST" for a listing) and path. It may return a status and an S3 error code.
        self.fault: Callable[[str, str], tuple[int, str] | None] = lambda method, path: None
        #: The path of every put that has begun, and the path and size of every read that was answered.
        self.puts: list[tuple[str, int]] = []
        self.reads: list[tuple[str, int]] = []
        self._uploads, self._uploading_since, self._delay_s = 0, 0.0, 0.0
        self._accounts = threading.Lock()
        self._line = threading.Lock()
        self._free_at = 0.0
        super().__init__(("127.0.0.1", 0), _Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()
        cluster.env["AWS_ENDPOINT"] = f"http://127.0.0.1:{self.server_port}"

    def server_bind(self):
        # Otherwise this end's buffer would swallow a whole upload at once.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * CHUNK)
        super().server_bind()

    def handle_error(self, *_):
        """Clients hang up in the middle of requests."""

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def line_time(self) -> float:
        """A clock on which uploads take the time that their bytes need at `upload_rate`, however busy the machine is.

        While nothing is being uploaded, it runs as any clock does.
        """
        with self._accounts:
            return (self._uploading_since if self._uploads else time.monotonic()) - self._delay_s

    @contextlib.contextmanager
    def uploading(self) -> Iterator[None]:
        with self._accounts:
            if not self._uploads:
                self._uploading_since = time.monotonic()
            self._uploads += 1
        try:
            yield
        finally:
            with self._accounts:
                self._uploads -= 1
                if not self._uploads:
                    self._delay_s += time.monotonic() - self._uploading_since

    def carry(self, count: int) -> None:
        if rate := self.upload_rate:
            with self._accounts:
                self._delay_s -= count / rate
            with self._line:
                now = time.monotonic()
                self._free_at = max(self._free_at, now - CATCH_UP_S) + count / rate
                time.sleep(max(self._free_at - now, 0))


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: StoreProxy

    def log_message(self, *_):
        pass

    def _relay(self):
        length, body = int(self.headers.get("content-length", 0)), bytearray()
        method = "LIST" if "list-type=" in self.path else self.command
        if method == "PUT":
            self.server.puts.append((self.path, length))
        while len(body) < length:
            chunk = self.rfile.read(min(CHUNK, length - len(body)))
            if not chunk:
                raise ConnectionError
            self.server.carry(len(chunk))
            body += chunk
        if error := self.server.fault(method, self.path):
            return self._answer(error[0], [], f"<Error><Code>{error[1]}</Code></Error>".encode())
        with contextlib.closing(http.client.HTTPConnection(self.server.target)) as connection:
            connection.request(self.command, self.path, bytes(body), dict(self.headers))
            response = connection.getresponse()
            data = response.read()
        if method == "GET":
            self.server.reads.append((self.path, len(data)))
        self._answer(response.status, response.getheaders(), data)

    do_GET = do_POST = do_DELETE = _relay

    def do_PUT(self):
        with self.server.uploading():
            self._relay()

    def _answer(self, status: int, headers: list[tuple[str, str]], body: bytes) -> None:
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
