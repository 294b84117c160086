// Sends the pipeline of resent_test.go, with ioredis's default settings.
const { Cluster, Redis } = require("../../../examples/node/node_modules/ioredis");

(async () => {
  const [mode, firstID, secondID] = process.argv.slice(2);
  const address = `redis://${process.env.HOLDFAST_NODES}`;
  const client = mode === "cluster" ? new Cluster([address]) : new Redis(address);
  await client.ping();
  const replies = await client
    .pipeline()
    .call("ONCE", firstID, "SET", "k", "old".padEnd(1 << 20, "."))
    .call("ONCE", secondID, "SET", "k", "new")
    .incr("last")
    .exec();
  console.log(replies.map(([error, value]) => error?.message ?? value));
  client.disconnect();
})();
