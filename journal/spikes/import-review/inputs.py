"""Imports every type and encoding from each server named in the arguments, live and from its file."""
import random, sys
from rig import *


def fill(c):
    r = random.Random(1)
    edges = [b"", b"\x00\xff\r\n", b"007", b"-0", b"1e3", b"{}", b"{a}b"] + [b"%d" % (s * 2**n + d) for n in (0, 7, 12, 15, 23, 31, 63) for d in (-1, 0) for s in (1, -1)]
    long = [r.randbytes(n) for n in (63, 64, 126, 127, 4095, 4096, 16377, 16378, 16379, 70000)] + [b"ab" * 5000]

    def maybe(*command):
        try:
            c.do(*command)
        except redis.ResponseError as error:
            assert "unknown command" in str(error), error

    for n, text in enumerate(edges + long):
        c.do("SET", text[:4096], text, *(("PXAT", 4102444800000 + n) if n % 2 else ()))
    for name, texts in dict(edges=edges, long=long, integers=edges[7:27], many=[b"m%d" % i for i in range(9000)], wide=[r.randbytes(400) for _ in range(4000)]).items():
        p = c.pipeline(transaction=False)
        for n, text in enumerate(texts):
            score = r.choice(["inf", "-inf", 0, n, 5e-324, 1.7976931348623157e308, r.random(), 2**53 + 2])
            for command in ("RPUSH", "l" + name, text), ("SADD", "s" + name, text), ("HSET", "h" + name, text, text), ("HSET", "m" + name, text, n), ("ZADD", "z" + name, score, text), ("XADD", "x" + name, f"{n // 3 + 1}-{n % 3 * 7}", *r.choice([("f", text), (text, 1, text, 2)])):
                p.execute_command(*command)
        p.execute()
        for n, text in enumerate(texts[::3]):
            maybe("HPEXPIREAT", "m" + name, 4102444800000 + n, "FIELDS", 1, text)
        for group in b"", b"\xff g", "import":
            c.do("XGROUP", "CREATE", "x" + name, group, 0)
            for consumer in "ann", b"\x00":
                c.do("XREADGROUP", "GROUP", group, consumer, "COUNT", len(texts) // 3, "STREAMS", "x" + name, ">")
        c.do("XDEL", "x" + name, "1-0", "2-7")
        maybe("XNACK", "x" + name, "import", "FAIL", "IDS", 1, "1-7")
        maybe("XNACK", "x" + name, "import", "FATAL", "IDS", 1, "2-0")
    c.do("XADD", "greatest", "18446744073709551615-18446744073709551615", "a", 1)
    c.do("PFADD", "hll", "a", "b")
    c.do("SETBIT", "bits", 100000, 1)


try:
    t = Target()
    for server in sys.argv[1:]:
        s = Source("--maxmemory-policy", "allkeys-lfu", server=server)
        fill(s.c)
        for what, flags in ("live", s.flags), ("file", s.save()):
            t.empty()
            if t.run(f"{server} {what}", *flags).returncode == 0:
                # Redis 6 cannot answer the checker, so a newer one loads its file.
                check(t, Source("--dir", s.dir) if b"redis_version:6" in s.c.do("INFO") else s)
finally:
    close()
