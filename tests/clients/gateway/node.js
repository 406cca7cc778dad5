// Runs a library of Node.js for drivers.py. Usage: node.js LIBRARY plain|cluster|auto HOST PORT
'use strict';

const readline = require('node:readline');

const [library, way, host] = process.argv.slice(2);
const port = Number(process.argv[5]);
const plain = way === 'plain';

async function ioredis() {
  const { Cluster, Redis } = require('ioredis');
  const db = plain ? new Redis(port, host) : new Cluster([{ host, port }], { enableAutoPipelining: way === 'auto' });
  const batch = (kind) => async (commands) => {
    const results = await db[kind](commands.map(([name, ...args]) => [name.toLowerCase(), ...args])).exec();
    return results.map(([error, reply]) => error ?? reply);
  };
  return {
    call: ([name, ...args]) => db[name.toLowerCase()](...args),
    pipeline: batch('pipeline'),
    multi: batch('multi'),
    trySet: (key, value) => db.multi().set(key, value).exec(),
    scan: async (match) => {
      const nodes = plain ? [db] : db.nodes('master');
      return (await Promise.all(nodes.map((node) => node.scanStream({ match }).toArray()))).flat(2);
    },
  };
}

async function nodeRedis() {
  const { createClient, createCluster, WatchError } = require('redis');
  const server = { socket: { host, port } };
  const db = await (plain ? createClient(server) : createCluster({ rootNodes: [server] })).connect();
  const routed = (words) => (plain ? [words] : [words[1], false, words]);
  const filled = (commands) => commands.reduce((multi, words) => multi.addCommand(...routed(words)), db.multi());
  const perCommand = (error) => error.replies ?? Promise.reject(error);
  return {
    call: (words) => db.sendCommand(...routed(words)),
    pipeline: (commands) => filled(commands).execAsPipeline(),
    multi: (commands) => filled(commands).exec().catch(perCommand),
    trySet: (key, value) => db.multi().set(key, value).exec()
      .catch((error) => (error instanceof WatchError ? null : Promise.reject(error))),
    scan: async (MATCH) => {
      const keys = [];
      for await (const page of db.scanIterator({ MATCH })) keys.push(...page);
      return keys;
    },
  };
}

async function glide() {
  const lib = require('@valkey/valkey-glide');
  lib.Logger.init('off'); // It would log to the standard output.
  const db = await (plain ? lib.GlideClient : lib.GlideClusterClient).createClient({ addresses: [{ host, port }] });
  const batch = (atomic) => (commands) => {
    const empty = new (plain ? lib.Batch : lib.ClusterBatch)(atomic);
    return db.exec(commands.reduce((sum, words) => sum.customCommand(words), empty), false);
  };
  return {
    call: (words) => db.customCommand(words),
    pipeline: batch(false),
    multi: batch(true),
    trySet: (key, value) => batch(true)([['SET', key, value]]),
    scan: async (match) => {
      const keys = [];
      let cursor = plain ? '0' : new lib.ClusterScanCursor();
      for (let page; page === undefined || (plain ? cursor !== '0' : !cursor.isFinished()); keys.push(...page)) {
        [cursor, page] = await db.scan(cursor, { match });
      }
      return keys;
    },
  };
}

function text(reply) {
  if (reply instanceof Error) return `-${reply.constructor.name} ${reply.message}`.replace(/\s+/g, ' ');
  return String(reply ?? 'nil');
}

async function main() {
  const db = await { ioredis, 'node-redis': nodeRedis, glide }[library]();
  const each = (commands) => Promise.all(commands.map((words) => db.call(words).catch((error) => error)));
  const addOne = async (key) => {
    await db.call(['WATCH', key]);
    const old = Number(await db.call(['GET', key]));
    return (await db.trySet(key, String(old + 1))) ? 'OK' : addOne(key);
  };
  let mayWatch = false; // A loop that has timed out leaves its watch, and one of another slot would be refused.
  const watch = async (keys) => {
    const replies = [];
    if (mayWatch) await db.call(['UNWATCH']);
    mayWatch = true;
    for (const [key] of keys) replies.push(await addOne(key));
    mayWatch = false;
    return replies;
  };
  const scan = ([[match]]) => db.scan(match);
  const modes = { each, burst: each, pipeline: db.pipeline, multi: db.multi, scan, watch };
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [mode, ...commands] = line.split('\t');
    const replies = await modes[mode](commands.map((command) => command.split(' ')))
      .catch((error) => commands.map(() => error));
    console.log(replies.map(text).join('\t'));
  }
  process.exit();
}

main();
