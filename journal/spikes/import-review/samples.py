"""Imports each RDB file in the arguments, and compares the result with what a server makes of the file."""
import sys
from rig import *

try:
    t = Target()
    for path in sys.argv[1:]:
        t.empty()
        if t.run(os.path.basename(path), "--rdb", path, "--database", 0).returncode == 0:
            home = tempfile.mkdtemp(dir=ROOT)
            shutil.copy(path, home + "/dump.rdb")
            try:
                check(t, Source("--dir", home))
            except TimeoutError:
                print("    the server does not load it")
finally:
    close()
