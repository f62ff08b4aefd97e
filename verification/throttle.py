"""An HTTP proxy in front of an S3 server, which can make it slow, answer SlowDown in bursts, or say that it is full."""

import contextlib
import http.client
import http.server
import threading
import time

LATENCY_S = 1.2  # of every request: long enough for a leader to call its store slow
BYTES_PER_S = 1 << 20  # of each answer
BURST_S, CALM_S = 4, 2
CHUNK = 32 << 10


class Throttle(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, target: str):
        self.target, self.began, self.refused = target, None, 0
        self.is_full = False
        super().__init__((target.split(":")[0], 0), _Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    @property
    def endpoint(self) -> str:
        return f"http://{self.server_address[0]}:{self.server_port}"

    def is_in_burst(self) -> bool:
        began = self.began
        return began is not None and (time.monotonic() - began) % (BURST_S + CALM_S) >= CALM_S

    def handle_error(self, *_):
        """Clients are killed in the middle of requests, and the server may be down."""


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Throttle

    def log_message(self, *_):
        pass

    def relay(self):
        length = int(self.headers.get("content-length", 0))
        if len(body := self.rfile.read(length)) < length:
            raise ConnectionError
        if self.server.is_full and self.command == "PUT":
            return self.answer(507, [], b"<Error><Code>QuotaExceeded</Code></Error>")
        if self.server.is_in_burst():
            self.server.refused += 1
            return self.answer(503, [], b"<Error><Code>SlowDown</Code></Error>")
        if self.server.began:
            time.sleep(LATENCY_S)
        with contextlib.closing(http.client.HTTPConnection(self.server.target)) as connection:
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            self.answer(response.status, response.getheaders(), response.read())

    do_GET = do_PUT = do_POST = do_DELETE = relay

    def answer(self, status: int, headers: list[tuple[str, str]], body: bytes):
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        for at in range(0, len(body), CHUNK):
            self.wfile.write(body[at : at + CHUNK])
            if self.server.began:
                time.sleep(CHUNK / BYTES_PER_S)
