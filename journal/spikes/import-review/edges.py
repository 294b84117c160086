"""Imports awkward values under unusual settings from each server named in the arguments, live and from its file."""
import random, sys
from rig import *

FAR = 4102444800000
SETTINGS = {
    "packed": "--hash-max-listpack-entries 60000 --hash-max-listpack-value 3000000 --zset-max-listpack-entries 60000 --zset-max-listpack-value 3000000 "
    "--set-max-intset-entries 100000 --list-max-listpack-size 30000 --list-compress-depth 1 --stream-node-max-entries 5000 --stream-node-max-bytes 0 --maxmemory-policy allkeys-lru",
    "loose": "--hash-max-listpack-entries 0 --zset-max-listpack-entries 0 --set-max-intset-entries 0 --list-max-listpack-size 1 --stream-node-max-entries 1 --rdbcompression no --rdbchecksum no",
}


def fill(c):
    r = random.Random(2)

    def maybe(*command):
        try:
            c.do(*command)
        except redis.ResponseError as error:
            assert "unknown command" in str(error) or "syntax" in str(error), error

    sizes = [*range(60, 66), *range(122, 130), *range(4093, 4099), *range(16374, 16387), 65535, 65536]
    shapes = dict(
        sizes=[r.randbytes(n) for n in sizes],
        repeats=[bytes([n % 251]) * n for n in sizes],
        skewed=[b"%d" % n for n in range(300)] + [r.randbytes(2**20) for _ in range(12)],
        integers=[b"%d" % (r.getrandbits(r.randrange(1, 64)) * r.choice((1, -1))) for _ in range(3000)],
    )
    for name, texts in shapes.items():
        p = c.pipeline(transaction=False)
        for n, text in enumerate(texts):
            score = r.choice(["-0", "1e22", "1e-320", 2**63, -(2**63), 2**52 + 0.5, 0.1 + n])
            id = f"{2**63 - 5 + n // 2}-{2**64 - 1 if n % 2 else 0}"
            for command in ("RPUSH", "l" + name, text), ("SADD", "s" + name, text), ("HSET", "h" + name, n, text), ("HSET", "m" + name, text, n), ("ZADD", "z" + name, score, text), ("XADD", "x" + name, id, "f", text):
                p.execute_command(*command)
        p.execute()
        for n, text in enumerate(texts[::2]):
            maybe("HPEXPIREAT", "m" + name, r.choice((FAR + n, 2**46 - 1)), "FIELDS", 1, text)
    c.do("SET", "mebibyte", b"a" * 2**20)
    c.do("SET", "distant", 1, "PXAT", 2**62)
    c.do("SET", "last", 1, "PXAT", 2**63 - 1)
    c.do("XADD", "wide", "1-1", *[x for n in range(20000) for x in (n, n)])
    for n in range(1, 5):
        c.do("XADD", "heavy", n, *[x for f in range(3) for x in (f, r.randbytes(2**20))])
    c.do("XADD", "emptied", "5-5", "a", 1)
    c.do("XGROUP", "CREATE", "emptied", "g", 0)
    c.do("XREADGROUP", "GROUP", "g", "c", "STREAMS", "emptied", ">")
    c.do("XDEL", "emptied", "5-5")
    c.do("XGROUP", "CREATE", "never", "g" * 5000, "99-1", "MKSTREAM", "ENTRIESREAD", 7)
    c.do("XGROUP", "CREATECONSUMER", "never", "g" * 5000, "c" * 5000)
    c.do("EVAL", "for i = 1, 30000 do redis.call('XADD', 'pending', i, 'f', i) end", 0)
    for group in "a", "b":
        c.do("XGROUP", "CREATE", "pending", group, 0)
        c.do("XREADGROUP", "GROUP", group, "c", "STREAMS", "pending", ">")
    c.do("XTRIM", "pending", "MAXLEN", 100)
    c.do("XCLAIM", "pending", "a", "d", 0, "29999-0", "RETRYCOUNT", 2**62)
    maybe("XADD", "produced", "IDMP", "p", "i", "*", "f", 1) if b"redis_version:8" in c.do("INFO") else None


try:
    t = Target()
    for server in sys.argv[1:]:
        for name, flags in SETTINGS.items():
            s = Source(*flags.split(), server=server)
            fill(s.c)
            for what, flags in ("live", s.flags), ("file", s.save()):
                t.empty()
                t.run(f"{server} {name} {what}", *flags)
                check(t, s)
            s.process.terminate()
finally:
    close()
