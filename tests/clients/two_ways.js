// node-redis. For each line [way, keys, seconds], it calls for each key every 50 ms, at least once, and reports.
const [host, port] = process.argv.slice(2);
const db = require('redis').createCluster({
  rootNodes: [{ socket: { host, port } }],
  topologyRefreshOnReconnectionAttemptStrategy: 1,
  defaults: { pingInterval: 3500, socket: { socketTimeout: 7000, reconnectStrategy: 100 } },
}).on('error', () => {});
const ways = { plain: (key) => db.set(key, '1'), pipeline: (key) => db.multi().set(key, '1').execAsPipeline() };

db.connect().then(async () => {
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    const [way, keys, seconds] = JSON.parse(line);
    const errors = new Set(), end = Date.now() + seconds * 1000;
    await Promise.all(keys.map(async (key) => {
      do {
        await ways[way](key).catch((error) => errors.add(error.message));
        await new Promise((resolve) => setTimeout(resolve, 50));
      } while (Date.now() < end);
    }));
    console.log(JSON.stringify([...errors]));
  }
  process.exit();
});
