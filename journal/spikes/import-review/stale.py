"""Imports a file whose large hashes have fields that expired after it was saved, then follows one whose only deadline moves."""
from rig import *

try:
    t, s = Target(), Source()
    now = int(time.time() * 1000)
    for key, every in ("all", 1), ("some", 1000), ("few", 30000):
        s.c.do("EVAL", f"for i = 1, 60000 do redis.call('HSET', '{key}', i, i) if i % {every} == 0 then redis.call('HPEXPIREAT', '{key}', '{now + 3000}', 'FIELDS', 1, i) end end", 0)
    file = s.save()
    time.sleep(max(0, now / 1000 + 65 - time.time()))
    t.run("expired", *file, lines=8)
    print([(t.c.do("HLEN", key), s.c.do("HLEN", key)) for key in ("all", "some", "few")])
    t.empty()
    s.c.do("FLUSHALL")
    s.c.do("EVAL", "for i = 1, 60000 do redis.call('HSET', 'k', i, i) end redis.call('HEXPIRE', 'k', 9000, 'FIELDS', 1, 1)", 0)
    job = t.start(*s.flags, "--follow")
    until(lambda: "Following" in job.said())
    s.c.do("EVAL", "for i = 1, 9000 do redis.call('HSET', 'k', i, 'new') end redis.call('HEXPIRE', 'k', 9000, 'FIELDS', 1, 9999)", 0)
    time.sleep(15)
    check(t, s)
    job.send_signal(signal.SIGINT)
    print(job.wait(), job.said().splitlines()[-2:])
finally:
    close()
