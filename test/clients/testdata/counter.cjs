// Raises a counter through ioredis's cluster client once for each line of input, and prints the node that it now uses for it.
const readline = require("node:readline");
const { Cluster } = require("../../../examples/node/node_modules/ioredis");

(async () => {
  const cluster = new Cluster([`redis://${process.env.HOLDFAST_NODES}`], { redisOptions: { password: process.env.HOLDFAST_PASSWORD } });
  const slot = await cluster.cluster("KEYSLOT", "node");
  for await (const _ of readline.createInterface({ input: process.stdin })) {
    console.log(`${await cluster.incr("node")} ${cluster.slots[slot][0]}`);
  }
  cluster.disconnect();
})();
