// Fails unless ioredis's cluster client can use Holdfast.
const assert = require("node:assert");
const { Cluster } = require("../../../examples/node/node_modules/ioredis");

(async () => {
  const cluster = new Cluster([`redis://${process.env.HOLDFAST_NODES}`], { redisOptions: { password: process.env.HOLDFAST_PASSWORD } });
  const keys = Array.from({ length: 20 }, (_, i) => `node:${i}`);
  await Promise.all(keys.map((key) => cluster.hset(key, "name", key)));
  for (const key of keys) assert.deepEqual(await cluster.hgetall(key), { name: key });
  assert.deepEqual(await cluster.multi().incr("{node}a").incr("{node}a").exec(), [[null, 1], [null, 2]]);
  await cluster.mset("node:trip", "7", "node:driver", "42");
  assert.deepEqual(await cluster.mget("node:driver", "node:trip"), ["42", "7"]);
  assert.equal(cluster.nodes("master").length, 2);
  cluster.disconnect();
})();
