// As restless.py, in ioredis. Its callers share one connection, and it sends again what a lost one left unanswered.
'use strict';

const { writeSync } = require('node:fs');
const { setTimeout: sleep } = require('node:timers/promises');
const { Redis } = require('ioredis');

const [host, port, timeout, keys] = process.argv.slice(2);
const db = new Redis({ host, port: Number(port), socketTimeout: timeout * 1000 }).on('error', () => {});
const record = (...fields) => writeSync(1, `${[Number(process.hrtime.bigint()) / 1e9, ...fields].join('\t')}\n`);
let numbers = 0;

async function serve() {
  for (;;) {
    const [number, counter] = [numbers++, Math.floor(Math.random() * keys)];
    const key = `{m${counter % 256}}:${counter}`;
    record(number, 'begin', key);
    const failure = (error) => (error.name === 'ReplyError' ? error.message : 'lost');
    record(number, 'end', await db.incr(key).then(() => 'ok', failure));
    await sleep(Math.random() * 40);
  }
}

db.once('ready', () => Array.from({ length: 8 }, serve));
