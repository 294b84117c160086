// Fails unless BullMQ and socket.io's adapters work, with ioredis's plain client and its cluster client.
const assert = require("node:assert");
const { once } = require("node:events");
const { createServer } = require("node:http");
const { setTimeout: sleep } = require("node:timers/promises");
const { createAdapter, createShardedAdapter } = require("@socket.io/redis-adapter");
const { FlowProducer, Queue, QueueEvents, Worker } = require("bullmq");
const { Cluster, Redis } = require("ioredis");
const { Server } = require("socket.io");
const { io } = require("socket.io-client");

async function work(job) {
  if (job.name === "doomed" || (job.name === "flaky" && job.attemptsMade === 0)) throw new Error("it failed");
  await job.updateProgress(50);
  return Object.values(await job.getChildrenValues()).reduce((sum, value) => sum + value, job.data.n);
}

async function testBullMQ(connection, kind) {
  const name = `{${kind}}`;
  const options = { connection };
  const [queue, events, flows] = [new Queue(name, options), new QueueEvents(name, { connection, lastEventId: "0" }), new FlowProducer(options)];
  const worker = new Worker(name, work, { connection, concurrency: 4 });
  const jobs = await queue.addBulk([
    { name: "plain", data: { n: 1 } },
    { name: "delayed", data: { n: 2 }, opts: { delay: 200 } },
    { name: "urgent", data: { n: 3 }, opts: { priority: 1 } },
    { name: "flaky", data: { n: 4 }, opts: { attempts: 2, backoff: 50 } },
  ]);
  const part = (n) => ({ name: "part", queueName: name, data: { n } });
  jobs.push((await flows.add({ ...part(100), children: [part(20), part(3)] })).job);
  assert.deepEqual(await Promise.all(jobs.map((job) => job.waitUntilFinished(events))), [1, 2, 3, 4, 123]);
  await assert.rejects((await queue.add("doomed", {})).waitUntilFinished(events), /it failed/);
  assert.deepEqual(await queue.getJobCounts("completed", "failed", "active"), { completed: 7, failed: 1, active: 0 });
  await queue.upsertJobScheduler("ticks", { every: 100, limit: 2 }, { data: { n: 0 } });
  while ((await queue.getCompletedCount()) < 9) await sleep(20);
  await worker.close();
  await queue.obliterate();
  assert.equal(await queue.getCompletedCount(), 0);
}

// Each of two servers has one browser, and one server speaks to both.
async function testAdapter(connect, adapterOf, channels) {
  const servers = [];
  const heard = [];
  for (let i = 0; i < 2; i++) {
    const http = createServer().listen(0, "127.0.0.1");
    await once(http, "listening");
    servers.push(new Server(http, { adapter: adapterOf(connect(), connect(), { key: channels, channelPrefix: channels }) }));
    const browser = io(`http://127.0.0.1:${http.address().port}`, { transports: ["websocket"] });
    heard.push(once(browser, "offer"));
  }
  const offering = setInterval(() => servers[0].emit("offer", 42), 20); // an adapter does not say when it has subscribed
  assert.deepEqual(await Promise.all(heard), [[42], [42]]);
  clearInterval(offering);
}

async function main() {
  const [host, port] = process.env.HOLDFAST_NODE.split(":");
  const redisOptions = { password: process.env.HOLDFAST_PASSWORD, maxRetriesPerRequest: null };
  const plain = () => new Redis({ host, port, ...redisOptions });
  const cluster = () => new Cluster([{ host, port }], { redisOptions, shardedSubscribers: true });
  for (const [kind, connect] of Object.entries({ plain, cluster })) {
    await testBullMQ(connect(), kind);
    await testAdapter(connect, createAdapter, kind);
    await testAdapter(connect, createShardedAdapter, `${kind}-sharded`);
    console.log(`the ${kind} client has passed`);
  }
}

main().then(() => process.exit(0));
