"""Times imports of large values, and how long a change to one takes to arrive."""
import sys
from rig import *

SHAPES = {
    "hash": (2000000, "redis.call('HSET', 'k', 'field:' .. i, redis.sha1hex(i))", ("HSET", "k", "new", 1), "HLEN"),
    "list": (2000000, "redis.call('RPUSH', 'k', redis.sha1hex(i))", ("LPUSH", "k", "new"), "LLEN"),
    "stream": (300000, "redis.call('XADD', 'k', i, 'f', redis.sha1hex(i))", ("XADD", "k", "*", "f", 1), "XLEN"),
    "sorted": (300000, "redis.call('ZADD', 'k', i, redis.sha1hex(i))", ("ZADD", "k", 1, "new"), "ZCARD"),
    "strings": (300, "redis.call('SETRANGE', i, 1000000, i)", None, None),
    "fields": (300, "redis.call('HSET', 'k', i, string.rep(redis.sha1hex(i), 25000))", None, None),
    "bitmap": (1, "redis.call('SETBIT', 'k', 4000000000, 1)", None, None),
}
try:
    for shape in sys.argv[1:]:
        count, fill, change, measure = SHAPES[shape]
        s, t = Source(), Target()
        s.c.do("EVAL", f"for i = 1, {count} do {fill} end", 0)
        t.run(shape + " live", *s.flags)
        t.run(shape + " file, verify", *s.save(), "--verify-only")
        if change:
            job = t.start(*s.flags, "--follow")
            until(lambda: "Following" in job.said(), 300)
            began = time.time()
            s.c.do(*change)
            until(lambda: t.c.do(measure, "k") == count + 1, 300)
            print(f"{shape}: a change arrived in {time.time() - began:.2f} s")
            job.kill()
        for process in s.process, t.process:
            process.terminate()
            process.wait()
finally:
    close()
