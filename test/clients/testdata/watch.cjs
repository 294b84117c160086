// Watches a key with the cluster client of ioredis. On a cue, and once the slot map has changed,
// it sets the key in a transaction. The argument is the slot of the key.
const { setTimeout: sleep } = require("node:timers/promises");
const { Cluster } = require("../../../examples/node/node_modules/ioredis");
const cues = require("node:readline").createInterface({ input: process.stdin })[Symbol.asyncIterator]();

(async () => {
  const seeds = process.env.HOLDFAST_NODES.split(",").map((address) => `redis://${address}`);
  const cluster = new Cluster(seeds, { redisOptions: { password: process.env.HOLDFAST_PASSWORD } }).on("error", () => {});
  await cluster.watch("driver");
  const owner = () => cluster.slots[Number(process.argv[2])][0];
  const watchedAt = owner();
  console.log(watchedAt);
  await cues.next();
  while (owner() === watchedAt) {
    await new Promise((done) => cluster.refreshSlotsCache(done));
    await sleep(50);
  }
  console.log(await cluster.multi().set("driver", "trip:A").exec().catch((error) => error.message));
  process.exit(0);
})();
