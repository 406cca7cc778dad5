// Many callers share ioredis, and each sets its own key twice in a pipeline. Usage: overwriters.js HOST PORT
// They begin at the first line of input, and stop at its end.
'use strict';

const { once } = require('node:events');
const { setTimeout: sleep } = require('node:timers/promises');
const { Cluster } = require('ioredis');

const db = new Cluster([{ host: process.argv[2], port: process.argv[3] }]).on('error', () => {});
process.on('unhandledRejection', () => {});
const keys = Array.from({ length: 600 }, (_, number) => `{m${number}}`);
const report = { checked: 0, old: 0 };

async function overwrite(key) {
  for (let round = 0; !process.stdin.readableEnded; ++round) {
    await sleep(Math.random() * 300);
    try {
      const results = await db.pipeline().set(key, `old ${round}`).set(key, `new ${round}`).exec();
      if (results.some(([error]) => error)) continue;
      if ((await db.get(key)) !== `new ${round}`) ++report.old;
      ++report.checked;
    } catch {} // Only what was acknowledged is promised.
  }
}

async function main() {
  await Promise.all(keys.map((key) => db.get(key)));
  console.log('connected');
  await once(process.stdin, 'data');
  await Promise.all(keys.map(overwrite));
  console.log(JSON.stringify(report));
  process.exit();
}

main();
