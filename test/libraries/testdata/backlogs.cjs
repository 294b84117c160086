// Gives BullMQ two backlogs that its own scripts would take at once: old jobs to remove, and the jobs of a dead worker.
const assert = require("node:assert");
const { once } = require("node:events");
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

function work(name, options) {
  return new Worker(name, async () => {}, { connection, ...options }).on("error", fail).on("failed", (_, error) => fail(error));
}

async function removeOldJobs() {
  const queue = await queueWith("{old}", 6000, (queue, ids) => redis.zadd(queue.toKey("completed"), ids.flatMap((id) => [id, id])));
  const worker = work("{old}", { removeOnComplete: { count: 100 } });
  for (let jobs = 0; jobs < 12; jobs++) await Promise.all([once(worker, "completed"), queue.add("new", {})]);
  assert.equal(await queue.getCompletedCount(), 100);
  assert.ok((await queue.getJob("5913")) && !(await queue.getJob("5912")), "the newest jobs are kept, and the others are gone");
}

async function recoverStalledJobs() {
  const jobs = 4000;
  const queue = await queueWith("{stalled}", jobs, (queue, ids) => redis.lpush(queue.toKey("active"), ids));
  work("{stalled}", { stalledInterval: 200, maxStalledCount: 10, concurrency: 20 });
  while ((await queue.getCompletedCount()) < jobs) await new Promise((resolve) => setTimeout(resolve, 100));
}

removeOldJobs().then(recoverStalledJobs).then(() => process.exit(0));
