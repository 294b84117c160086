# Running beside one release, and reading the data of all

The simulator founded its clusters at level 1, which no user of the last release runs. It now founds them at the newest level.
