"""Repeats that take longer than a quarantine lasts."""

from ops.gateways import batch_from_afar


def test_a_long_repeat_that_is_lost_too_leaves_its_refused_writes_in_quarantine(tmp_path):
    """The repeat's later pieces are reads, which keep its call going for longer than the first fence lasts."""
    first, second, third = batch_from_afar(tmp_path, """
def lose(connection):
    connection[0].sendall(b"GET ")
    time.sleep(0.5)
    connection[0].shutdown(socket.SHUT_RDWR)
    time.sleep(0.2)

lost = connect()
print(batch(lost))
lose(lost)
lost = connect()
print(batch(lost))
for _ in range(60):
    lost[0].sendall(b"GET n0\\r\\n" * 200)
    time.sleep(0.2)
lose(lost)
print(batch(connect()))
""")
    assert first == ":1"
    assert second == third == "-UNCERTAIN"


def test_an_older_fence_does_not_hide_a_slow_repeat_from_a_newer_one(tmp_path):
    errors = batch_from_afar(tmp_path, """
import threading

def piece(number):
    return b"".join(b"INCR n%d-%d\\r\\n" % (number, n) for n in range(120))

def lose(text):
    client, replies = connect()
    client.sendall(text + b"GET ")
    for _ in range(text.count(b"\\n")):
        assert replies.readline() == b":1\\r\\n"
    time.sleep(0.5)
    client.shutdown(socket.SHUT_RDWR)

def call(text):
    client.sendall(text)
    return {replies.readline().decode().split()[0] for _ in range(text.count(b"\\n"))}

lose(piece(-1))
client, replies = connect()
second = threading.Timer(4, lose, [b"".join(map(piece, range(120)))])
second.start()
while second.is_alive():
    call(b"GET absent\\r\\n" * 100)
    time.sleep(0.1)
seen = set()
for number in range(120):
    seen |= call(piece(number))
    time.sleep(0.1)
print(*seen)
""")
    assert errors == ["-UNCERTAIN"]
