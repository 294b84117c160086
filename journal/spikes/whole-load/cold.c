// What a turn pays for its caches: updates 4,096 scattered lines, on the same core or another, at once or after a sleep.
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
enum { LINES = 4096, SPREAD = 8, ROUNDS = 400 };
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e9 + t.tv_nsec; }
static void go(int core) { cpu_set_t s; CPU_ZERO(&s); CPU_SET(core, &s); sched_setaffinity(0, sizeof s, &s); }
int main(int argc, char **argv) {
	long *m = calloc(LINES * SPREAD, 64), order[LINES];
	for (int i = 0; i < LINES; i++) { int j = rand() % (i + 1); order[i] = order[j]; order[j] = (i * SPREAD + rand() % SPREAD) * 8; }
	for (int i = 0; i < LINES; i++) m[order[i]] = order[(i + 1) % LINES];
	for (int moves = 0; moves < 2; moves++)
		for (int sleep = 0; sleep <= 1000; sleep += 1000) {
			double sum = 0;
			for (int r = 0; r < ROUNDS; r++) {
				go(atoi(argv[1 + moves * r % (argc - 1)]));
				if (sleep) usleep(sleep);
				double t = now();
				for (long i = 0, at = order[0]; i < LINES; i++) m[at + 1]++, at = ((volatile long *)m)[at];
				sum += now() - t;
			}
			printf("%s core, sleep %d us: %.0f ns a line; ", moves ? "another" : "same", sleep, sum / ROUNDS / LINES);
		}
	puts("");
}
