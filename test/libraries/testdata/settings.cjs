// Connects with the settings that docs/clients.md gives, and serves the requests of settings_test.go, one on each line.
const readline = require("node:readline");
const { Cluster, Redis } = require("ioredis");
const { createClient, createCluster } = require("@redis/client"); // the core of the package "redis"

const [library, mode, ...addresses] = process.argv.slice(2);
const urls = addresses.map((address) => `redis://${address}`);
const password = process.env.HOLDFAST_PASSWORD;

let last = 0;
const hear = (message) => (last = message);
const lastHeard = async () => last;

async function ioredis() {
  const timeouts = { commandTimeout: 3500, socketTimeout: 3500, connectTimeout: 1000, keepAlive: 3000 };
  const options = { password, ...timeouts, maxRetriesPerRequest: 0, autoResendUnfulfilledCommands: false };
  const plain = () => new Redis(urls[0], options);
  const cluster = () => new Cluster(urls, { redisOptions: options, slotsRefreshInterval: 5000 });
  const client = (mode === "cluster" ? cluster : plain)().on("error", () => {});
  if (mode === "subscriber") return client.on("message", (_, message) => hear(message)).subscribe("news").then(() => lastHeard);
  return (id, key) => client.call("ONCE", id, "INCR", key);
}

async function nodeRedis() {
  const socket = { connectTimeout: 1000, socketTimeout: 3500, reconnectStrategy: (tries) => Math.min(50 * tries, 500) };
  const options = { password, socket, pingInterval: 1000, disableOfflineQueue: true };
  const plain = () => createClient({ url: urls[0], ...options });
  const cluster = () => createCluster({ rootNodes: urls.map((url) => ({ url })), defaults: options, topologyRefreshOnReconnectionAttemptStrategy: 100 });
  const client = (mode === "cluster" ? cluster : plain)().on("error", () => {});
  await client.connect();
  if (mode === "subscriber") return client.subscribe("news", hear).then(() => lastHeard);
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
