// Runs ioredis or node-redis for stock.Library. Usage: driver.js LIBRARY OPTIONS
'use strict';

const fs = require('node:fs');
const readline = require('node:readline');

const READS = new Set(['GET', 'MGET', 'EXISTS', 'STRLEN', 'TYPE', 'PREFIX', 'RANGE']);

async function rest(pages) {
  const keys = [];
  for await (const page of pages) keys.push(...page);
  return keys;
}

async function ioredis({ host, port, password, ca }) {
  const { Cluster } = require('ioredis');
  const client = new Cluster([{ host, port }], {
    redisOptions: { password, tls: ca && { ca: fs.readFileSync(ca) } },
    lazyConnect: true,
  });
  client.on('error', (error) => console.error(error.message));
  await client.connect();
  const batch = (kind) => async (commands) => {
    const results = await client[kind](commands.map(([name, ...args]) => [name.toLowerCase(), ...args])).exec();
    return results.map(([error, reply]) => error?.message ?? reply);
  };
  return {
    call: ([name, ...args]) => client[name.toLowerCase()]?.(...args) ?? client.call(name, ...args),
    multi: batch('multi'),
    outcomes: batch('pipeline'),
    scan: async (match) => {
      const pages = await Promise.all(client.nodes('master').map((node) => node.scanStream({ match }).toArray()));
      return pages.flat(2);
    },
  };
}

async function nodeRedis({ host, port, password, ca }) {
  const client = require('redis').createCluster({
    rootNodes: [{ socket: { host, port } }],
    defaults: {
      password: password ?? undefined,
      socket: ca ? { tls: true, ca: fs.readFileSync(ca) } : {},
    },
  });
  client.on('error', (error) => console.error(error.message));
  await client.connect();
  async function* pages(MATCH, COUNT) {
    for (const master of [...client.masters]) yield* (await client.nodeClient(master)).scanIterator({ MATCH, COUNT });
  }
  return {
    call: (words) => client.sendCommand(words[1], READS.has(words[0]), words),
    multi: (commands) =>
      commands.reduce((multi, words) => multi.addCommand(words[1], false, words), client.multi()).exec(),
    scan: (match) => rest(pages(match, 10)),
  };
}

async function main() {
  const connect = { ioredis, 'node-redis': nodeRedis }[process.argv[2]];
  let client;
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [operation, argument] = JSON.parse(line);
    try {
      client ??= await connect(JSON.parse(process.argv[3]));
      console.log(JSON.stringify({ reply: await client[operation](argument) }));
    } catch (error) {
      console.log(JSON.stringify({ error: error.message }));
    }
  }
  process.exit();
}

main();
