"""Times how long one change, and a burst of 100,000, take to arrive. Arguments: the programs to compare."""
import sys
from rig import *

try:
    for importer in sys.argv[1:]:
        s, t = Source(), Target()
        job = t.start(*s.flags, "--follow", importer=importer)
        until(lambda: "Following" in job.said())
        for count in 1, 100000:
            began = time.time()
            s.c.do("EVAL", f"for i = 1, {count} do redis.call('SET', 'key:' .. i, redis.sha1hex(i)) end", 0)
            until(lambda: t.c.do("DBSIZE") == count)
            print(f"{importer[-12:]}: {count} changes in {time.time() - began:.2f} s")
        for process in job, s.process, t.process:
            process.kill() if process is job else process.terminate()
            process.wait()
finally:
    close()
