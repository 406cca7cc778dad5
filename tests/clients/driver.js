// Runs ioredis or node-redis for stock.Library. Usage: driver.js LIBRARY OPTIONS
'use strict';

const fs = require('node:fs');
const readline = require('node:readline');
const { setTimeout: sleep } = require('node:timers/promises');

const READS = new Set(['GET', 'MGET', 'EXISTS', 'STRLEN', 'TYPE', 'PREFIX', 'RANGE']);

async function rest(pages) {
  const keys = [];
  for await (const page of pages) keys.push(...page);
  return keys;
}

async function ioredis({ host, port, password, backups, ca, timeout }) {
  const { Cluster } = require('ioredis');
  const client = new Cluster([{ host, port }], {
    redisOptions: { password, tls: ca && { ca: fs.readFileSync(ca) }, socketTimeout: timeout * 1000 || undefined },
    scaleReads: backups ? 'slave' : 'master',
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
    pipeline: batch('pipeline'),
    outcomes: batch('pipeline'),
    pages: async function* (match, count) {
      for (const node of client.nodes('master')) {
        for (let cursor, page; cursor !== '0'; yield page) {
          [cursor, page] = await node.scan(cursor ?? '0', 'MATCH', match, 'COUNT', count);
        }
      }
    },
    scan: async (match) => {
      const pages = await Promise.all(client.nodes('master').map((node) => node.scanStream({ match }).toArray()));
      return pages.flat(2);
    },
  };
}

async function nodeRedis({ host, port, password, backups, ca, advised, timeout }) {
  const waits = timeout && { socketTimeout: timeout * 1000, reconnectStrategy: 100 };
  const client = require('redis').createCluster({
    rootNodes: [{ socket: { host, port } }],
    defaults: {
      password: password ?? undefined,
      pingInterval: timeout * 500 || undefined,
      socket: { ...waits, ...(ca && { tls: true, ca: fs.readFileSync(ca) }) },
    },
    useReplicas: backups,
    topologyRefreshOnReconnectionAttemptStrategy: advised ? 1 : undefined,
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
    pages,
    scan: (match) => rest(pages(match, 10)),
  };
}

// Adds the operations that are the same for both libraries.
function completed(client) {
  let walk;
  return {
    each: async (commands) => {
      const replies = commands.map((words, index) => sleep(index / 8).then(() => client.call(words)));
      await Promise.allSettled(replies);
      return Promise.all(replies);
    },
    // The first page of a walk over the nodes, and later all the others.
    begin_walk: async (count) => (await (walk = client.pages('*', count)).next()).value,
    end_walk: () => rest(walk),
    ...client,
  };
}

async function main() {
  const connect = { ioredis, 'node-redis': nodeRedis }[process.argv[2]];
  let client;
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [operation, argument] = JSON.parse(line);
    try {
      client ??= completed(await connect(JSON.parse(process.argv[3])));
      console.log(JSON.stringify({ reply: await client[operation](argument) }));
    } catch (error) {
      console.log(JSON.stringify({ error: error.message }));
    }
  }
  process.exit();
}

main();
