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
