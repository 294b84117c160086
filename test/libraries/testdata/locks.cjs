// Fails unless redlock and rate-limiter-flexible work, with ioredis's plain client and its cluster client.
const assert = require("node:assert");
const { Cluster, Redis } = require("ioredis");
const { RateLimiterRedis } = require("rate-limiter-flexible");
const { default: Redlock } = require("redlock");

async function testRedlock(client, name) {
  const redlock = new Redlock([client], { retryCount: 0 });
  const resources = [`{${name}}a`, `{${name}}b`];
  let lock = await redlock.acquire(resources, 120_000);
  await assert.rejects(redlock.acquire(resources.slice(1), 120_000));
  lock = await lock.extend(1_000_000);
  assert.ok((await client.pttl(resources[0])) > 120_000);
  await lock.release();
  assert.equal(await redlock.using(resources, 120_000, async () => "done"), "done");
  assert.equal(await client.exists(resources), 0);
}

async function testRateLimiter(client, name) {
  const limiter = new RateLimiterRedis({ storeClient: client, points: 3, duration: 1000 });
  const outcomes = await Promise.allSettled(Array.from({ length: 5 }, () => limiter.consume(name)));
  assert.equal(outcomes.filter((outcome) => outcome.status === "fulfilled").length, 3);
  assert.ok(outcomes.every((outcome) => (outcome.value ?? outcome.reason).msBeforeNext > 0));
  assert.equal((await limiter.reward(name, 3)).remainingPoints, 1);
  assert.equal((await limiter.get(name)).consumedPoints, 2);
  await limiter.block(name, 1000);
  await assert.rejects(limiter.consume(name), { remainingPoints: 0 });
  assert.ok(await limiter.delete(name));
}

(async () => {
  const [url, password] = [`redis://${process.env.HOLDFAST_NODE}`, process.env.HOLDFAST_PASSWORD];
  for (const [name, client] of [["plain", new Redis(url, { password })], ["cluster", new Cluster([url], { redisOptions: { password } })]]) {
    await testRedlock(client, name);
    await testRateLimiter(client, name);
    client.disconnect();
  }
})();
