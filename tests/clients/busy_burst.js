// For each line of input, ioredis writes for that many milliseconds and computes for a second, without yielding.
// Then it sets each key twice without waiting, and prints how many hold the older value. Usage: HOST PORT
'use strict';

const readline = require('node:readline');
const { promisify } = require('node:util');
const { Cluster } = require('ioredis');

const db = new Cluster([{ host: process.argv[2], port: process.argv[3] }]);
const keys = Array.from({ length: 500 }, (_, number) => `{m${number}}`);

function spin(milliseconds) {
  for (const end = Date.now() + milliseconds; Date.now() < end; );
}

async function main() {
  await db.ping();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    // With a map that names a node which has gone, it would scatter the burst by itself.
    if (Number(line) > 0) await promisify(db.refreshSlotsCache).call(db);
    const calls = [];
    for (let count = 0, end = Date.now() + Number(line); Date.now() < end; spin(2)) {
      calls.push(db.set(`${keys[count++ % keys.length]}other`, 1));
    }
    if (calls.length > 0) spin(1000);
    for (const age of ['old', 'new']) calls.push(...keys.map((key) => db.set(key, age)));
    await Promise.all(calls);
    console.log((await Promise.all(keys.map((key) => db.get(key)))).filter((value) => value !== 'new').length);
  }
  process.exit();
}

main();
