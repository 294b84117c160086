// Connects with the settings that docs/clients.md gives, and serves the requests of settings_test.go, one on each line.
const readline = require("node:readline");
const { Cluster, Redis } = require("ioredis");
const { createClient, createCluster } = require("@redis/client"); // the core of the package "redis"

const [library, mode, ...addresses] = process.argv.slice(2);
const urls = addresses.map((address) => `redis://${address}`);
const password = process.env.HOLDFAST_PASSWORD;

async function ioredis() {
  const options = { password, commandTimeout: 3500, connectTimeout: 1000, maxRetriesPerRequest: 0, autoResendUnfulfilledCommands: false };
  const plain = () => new Redis(urls[0], options);
  const cluster = () => new Cluster(urls, { redisOptions: options, slotsRefreshInterval: 5000 });
  const client = { plain, cluster }[mode]().on("error", () => {});
  return (id, key) => client.call("ONCE", id, "INCR", key);
}

async function nodeRedis() {
  const socket = { connectTimeout: 1000, socketTimeout: 3500, reconnectStrategy: (tries) => Math.min(50 * tries, 500) };
  const options = { password, socket, pingInterval: 1000, disableOfflineQueue: true };
  const plain = () => createClient({ url: urls[0], ...options });
  const cluster = () => createCluster({ rootNodes: urls.map((url) => ({ url })), defaults: options, topologyRefreshOnReconnectionAttemptStrategy: 100 });
  const client = { plain, cluster }[mode]().on("error", () => {});
  await client.connect();
  if (mode === "plain") return (id, key) => client.sendCommand(["ONCE", id, "INCR", key]);
  return (id, key) => client.sendCommand(key, false, ["ONCE", id, "INCR", key]);
}

(async () => {
  const increment = await { ioredis, "node-redis": nodeRedis }[library]();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    console.log(String(await increment(...line.split(" ")).catch((error) => JSON.stringify(String(error)))));
  }
  process.exit(0);
})();
