// Runs one BullMQ job on a plain client. It prints "running", lets the job succeed at the first line of input, and then prints the job's last state.
const { once } = require("node:events");
const { Queue, Worker } = require("bullmq");

async function main() {
  const [host, port] = process.env.HOLDFAST_NODE.split(":");
  const connection = { host, port, password: process.env.HOLDFAST_PASSWORD, maxRetriesPerRequest: null };
  const queue = new Queue("{completion}", { connection });
  // BullMQ asks for a backoff once it has taken the job for failed. This one waits for the fault's end, and allows no retry.
  const backoffStrategy = async () => {
    await once(process.stdin, "data");
    console.log("taken for failed");
    return -1;
  };
  const run = async () => {
    console.log("running");
    await once(process.stdin, "data");
    setTimeout(() => console.log("refused"), 3500); // the node has answered the completion by then
  };
  const worker = new Worker("{completion}", run, { connection, settings: { backoffStrategy }, lockDuration: 600_000 });
  for (const part of [queue, worker]) part.on("error", (error) => console.error(error.message));
  for (const state of ["completed", "failed"]) worker.on(state, () => console.log(state));
  // If the first try was in doubt and took effect, the second finds no lock, and the worker has no event for the job's end.
  worker.on("error", async (error) => error.message.startsWith("Missing lock") && console.log(await job.getState()));
  const job = await queue.add("job", {}, { attempts: 2, backoff: { type: "custom" } });
}

main();
