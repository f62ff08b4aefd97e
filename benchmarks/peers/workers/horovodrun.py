"""horovodrun itself, with room for a whole fleet to arrive at its rendezvous server at once."""

import socketserver

from horovod.runner.launch import run_commandline

if __name__ == "__main__":
    socketserver.TCPServer.request_queue_size = 4096  # Python's 5 costs seconds of retransmission
    run_commandline()
