"""A proxy for one Redis connection, which spoils the replies that a test picks."""

import itertools
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, BinaryIO

Words = list[bytes]
# The command does not run; it runs, and the connection ends; or it runs, and its reply is an empty list.
REFUSE, HANG_UP, EMPTY = FAULTS = ("refuse", "hang up", "empty")


def _read(source: BinaryIO) -> tuple[bytes, Any]:
    """One item, as it was sent and as a value."""
    line = source.readline()
    if not line:
        raise ConnectionError
    size = int(line[1:]) if line[:1] in b"*$" else -1
    if size < 0:
        return line, None
    if line.startswith(b"$"):
        body = source.read(size + 2)
        return line + body, body[:-2]
    items = [_read(source) for _ in range(size)]
    return line + b"".join(sent for sent, _ in items), [value for _, value in items]


@contextmanager
def meddling(port: int, judge: Callable[[Words], str | Words | None]) -> Iterator[int]:
    """Gives its port. `judge` sees each command before the server does, and may name a fault or another command."""
    def serve() -> None:
        with (suppress(OSError), listener.accept()[0] as near, socket.create_connection(("127.0.0.1", port)) as far,
              near.makefile("rb") as commands, far.makefile("rb") as replies):
            def ask(command: bytes) -> bytes:
                far.sendall(command)
                return _read(replies)[0]

            near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            in_transaction = False
            while True:
                command, words = _read(commands)
                fault = judge(words)
                if fault == REFUSE:
                    # As with a server's own refusal, EXEC then ends its transaction, and any other command spoils it.
                    if in_transaction:
                        ask(b"DISCARD\r\n" if words[0] == b"EXEC" else b"NO-SUCH-COMMAND\r\n")
                    reply = b"-NOPERM refused by the test\r\n"
                else:
                    reply = ask(b" ".join(fault) + b"\r\n" if isinstance(fault, list) else command)
                if words[0] in (b"MULTI", b"EXEC"):
                    in_transaction = words[0] == b"MULTI" and fault != REFUSE
                if fault == HANG_UP:
                    return
                near.sendall(b"*0\r\n" if fault == EMPTY else reply)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(120)
        server = threading.Thread(target=serve, daemon=True)
        server.start()
        yield listener.getsockname()[1]
        server.join()


def at_command(number: int, fault: str, met: list[Words]) -> Callable[[Words], str | None]:
    """Gives the fault to the command of that number, and adds that command to `met`."""
    numbers = itertools.count()

    def judge(words: Words) -> str | None:
        if next(numbers) != number:
            return None
        met.append(words)
        return fault
    return judge


def sweep(port: int, fault: str, attempt: Callable[[int], Any]) -> int:
    """Calls `attempt` with a proxy that spoils the first reply, then with one that spoils the second, and so on.

    It must return true when none is left to spoil. The result is the number of replies.
    """
    number = 0
    while True:
        met: list[Words] = []
        with meddling(port, at_command(number, fault, met)) as middle:
            succeeded = attempt(middle)
        if not met:
            assert succeeded
            return number
        number += 1
