// Runs a BullMQ queue and its worker, on ioredis's cluster client. Each line of input names a job to add.
// The output says "added" or "refused" for each in turn, and "done NAME" whenever a job has run.
const { createInterface } = require("node:readline");
const { Queue, Worker } = require("bullmq");
const { Cluster } = require("ioredis");

async function main() {
  const redisOptions = { password: process.env.HOLDFAST_PASSWORD, maxRetriesPerRequest: null };
  const connection = new Cluster(process.env.HOLDFAST_NODES.split(","), { redisOptions });
  const queue = new Queue("{faults}", { connection });
  // If the reply that hands out a job is lost, the job waits for its lock to expire, by default for 30 s.
  const timing = { lockDuration: 2000, stalledInterval: 1000, runRetryDelay: 100 };
  const worker = new Worker("{faults}", async (job) => console.log("done", job.name), { connection, concurrency: 4, maxStalledCount: 10, ...timing });
  for (const part of [connection, queue, worker]) part.on("error", (error) => console.error(error.message));

  for await (const name of createInterface({ input: process.stdin })) {
    console.log(await queue.add(name, {}).then(() => "added", () => "refused"));
  }
}

main().then(() => process.exit(0));
