# Work in the gap

The figures follow.
