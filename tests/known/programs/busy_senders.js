// Ten node-redis clients count, each 500 times a second. For each line of input it prints the errors so far, in JSON.
// Usage: busy_senders.js HOST PORT
'use strict';

const { setTimeout: sleep } = require('node:timers/promises');

const [host, port] = process.argv.slice(2);
const errors = {};

async function send(db, sender) {
  for (let round = 0; ; ++round) {
    await db.incr(`{m${sender}-${round % 16}}:n`).catch((e) => (errors[e.message] = (errors[e.message] ?? 0) + 1));
    await sleep(20 + Math.random() * 40);
  }
}

async function main() {
  for (let client = 0; client < 10; ++client) {
    const db = await require('redis').createCluster({
      rootNodes: [{ socket: { host, port } }], topologyRefreshOnReconnectionAttemptStrategy: 1,
    }).on('error', () => {}).connect();
    for (let sender = 0; sender < 20; ++sender) send(db, `${client}-${sender}`);
  }
  require('readline').createInterface({ input: process.stdin }).on('line', () => console.log(JSON.stringify(errors)));
}

main();
