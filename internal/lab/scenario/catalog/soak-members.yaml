why: The soak, while nodes are drained and added back.
like: soak
reshuffle: true
