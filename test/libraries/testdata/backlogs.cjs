// Gives BullMQ the named backlogs, which its own scripts would take at once: old jobs, the jobs of a dead worker, or a queue to drain.
// It prints each that is refused, and then takes the way out that docs/clients.md gives.
const assert = require("node:assert");
const { setTimeout: sleep } = require("node:timers/promises");
const Redis = require("ioredis");
const { Queue, Worker } = require("bullmq");

const [host, port] = process.env.HOLDFAST_NODE.split(":");
const connection = { host, port, password: process.env.HOLDFAST_PASSWORD, maxRetriesPerRequest: null };
const redis = new Redis(connection);

// queueWith adds jobs and takes them off the waiting list, for place to put them elsewhere.
async function queueWith(name, jobs, place) {
  const queue = new Queue(name, { connection });
  for (let added = 0; added < jobs; added += 250) {
    const batch = await queue.addBulk(Array.from({ length: 250 }, () => ({ name: "old", data: {} })));
    await redis.del(queue.toKey("wait"));
    await place(queue, batch.map((job) => job.id));
  }
  return queue;
}

function fail(error) {
  console.error(error);
  process.exit(1);
}

function work(name, options, onError) {
  return new Worker(name, async () => {}, { connection, ...options }).on("error", onError).on("failed", (_, error) => fail(error));
}

async function removeOldJobs() {
  const queue = await queueWith("{old}", 6000, (queue, ids) => redis.zadd(queue.toKey("completed"), ids.flatMap((id) => [id, id])));
  work("{old}", { removeOnComplete: { count: 100 }, runRetryDelay: 500 }, fail);
  const job = await queue.add("new", {});
  await sleep(3000);
  if (!(await job.isCompleted())) console.log("a job that succeeded was not completed");
  while ((await queue.getCompletedCount()) > 1000) await queue.clean(0, 1000, "completed");
  while (!(await job.isCompleted())) await sleep(100);
  assert.ok((await queue.getCompletedCount()) <= 100);
}

async function recoverStalledJobs() {
  const jobs = 4000;
  const queue = await queueWith("{stalled}", jobs, (queue, ids) => redis.lpush(queue.toKey("active"), ids));
  let refused = false;
  work("{stalled}", { stalledInterval: 1000, maxStalledCount: 10, concurrency: 20 }, (error) => {
    if (!error.message.includes("too much work")) fail(error);
    if (!refused) console.log("the check for stalled jobs was refused");
    refused = true;
  });
  while ((await queue.getCompletedCount()) < jobs) {
    const excess = (await redis.scard(queue.toKey("stalled"))) - 500;
    if (refused && excess > 0) await redis.spop(queue.toKey("stalled"), Math.min(excess, 1000));
    await sleep(50);
  }
}

async function drain() {
  const queue = await queueWith("{waiting}", 4000, (queue, ids) => redis.sadd(queue.toKey("added"), ids));
  await redis.lpush(queue.toKey("wait"), await redis.smembers(queue.toKey("added")));
  await queue.drain().catch((error) => (error.message.includes("too much work") ? console.log("drain was refused") : fail(error)));
  while ((await queue.getWaitingCount()) > 0) await queue.clean(0, 1000, "wait");
}

(async () => {
  for (const chore of process.argv.slice(2)) await { removeOldJobs, recoverStalledJobs, drain }[chore]();
  process.exit(0);
})();
