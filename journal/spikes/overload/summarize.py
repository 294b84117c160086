"""Prints one line for a report that `holdfast-lab run overload --json FILE` has written."""
import json
import statistics
import sys

SURGE_BEGINS, SURGE_ENDS, CLIENTS_GIVE_UP = 5, 20, 5

report = json.load(open(sys.argv[1]))
load, capacity = report["load"], report["capacity_per_s"]
timeline = load["timeline"]
surge = statistics.mean(m["goodput_per_s"] for m in timeline if SURGE_BEGINS <= m["at_s"] < SURGE_ENDS)
usual = max(m["p99_ms"] or 0 for m in timeline if 1 <= m["at_s"] < SURGE_BEGINS - 1)
slow = [m["at_s"] for m in timeline if m["offered_per_s"] and (m["p99_ms"] is None or m["p99_ms"] > 2 * usual)]
# The clients go on retrying the surge's requests until they give them up.
recovery = max(slow, default=0) + 0.25 - SURGE_ENDS - CLIENTS_GIVE_UP
errors = load["attempt_errors"]
print(f"capacity={capacity:.0f} surge={surge / capacity:.0%} recovery={recovery:.2f}s",
      f"changes={sum(g['changes'] for g in report['leaders'])} tryagain={errors.get('TRYAGAIN', 0)}",
      f"timeouts={errors.get('timeout', 0)} late={load['generator_lateness_p99_ms']:.0f}ms {report['check']['verdict']}")
