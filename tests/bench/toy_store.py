"""A one-node store in memory that speaks enough Redis Cluster for `tercet bench`, and can be told to misbehave."""

import socketserver
import threading
import time

OK = b"+OK\r\n"


def encode(value):
    if value is None:
        return b"$-1\r\n"
    if isinstance(value, int):
        return b":%d\r\n" % value
    if isinstance(value, list):
        return b"*%d\r\n" % len(value) + b"".join(map(encode, value))
    return b"$%d\r\n%s\r\n" % (len(value), value)


class Session(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        try:
            while header := self.rfile.readline():
                words = [self.rfile.read(int(self.rfile.readline()[1:]) + 2)[:-2] for _ in range(int(header[1:]))]
                with self.server.lock:
                    reply = self.server.answer(words[0].decode(), words[1:])
                if reply is None:
                    return
                self.wfile.write(reply)
        except (ConnectionError, ValueError):
            pass


class ToyStore(socketserver.ThreadingTCPServer):
    """`faults` maps a command to a function that answers every `every`th one in its place, or hangs up with None."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, port, faults=None, every=20):
        self.allow_reuse_address = True
        super().__init__(("127.0.0.1", port), Session)
        self.port, self.faults, self.every = port, faults or {}, every
        self.lock = threading.Lock()
        self.data, self.versions, self.calls = {}, {}, {}
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def answer(self, command, words):
        self.calls[command] = self.calls.get(command, 0) + 1
        if command in self.faults and self.calls[command] % self.every == 0:
            return self.faults[command](self, words)
        return self.obey(command, words)

    def obey(self, command, words):
        data = self.data
        match command:
            case "PING" | "READONLY":
                return OK
            case "CLUSTER":
                return encode([[0, 16383, [b"127.0.0.1", self.port]]])
            case "SET" if len(words) == 4:
                if int(words[3]) <= self.versions.get(words[0], -1):
                    return encode(None)
                data[words[0]], self.versions[words[0]] = words[1], int(words[3])
                return OK
            case "SET" | "MSET":
                for key in words[::2]:
                    self.versions.pop(key, None)
                data.update(zip(words[::2], words[1::2]))
                return OK
            case "DEL":
                return encode(int(data.pop(words[0], None) is not None))
            case "INCR":
                data[words[0]] = b"%d" % (int(data.get(words[0], 0)) + 1)
                return encode(int(data[words[0]]))
            case "GET":
                return encode(data.get(words[0]))
            case "MGET":
                return encode([data.get(key) for key in words])
            case "PREFIX":
                return encode(self.pairs(words[0]))
            case "WAIT":
                time.sleep(0.001)
                return encode(1)
        return b"-ERR unknown command '%s'\r\n" % command.encode()

    def pairs(self, prefix):
        return [word for key in sorted(self.data) if key.startswith(prefix) for word in (key, self.data[key])]
