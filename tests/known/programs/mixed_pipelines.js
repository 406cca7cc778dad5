// Pipelines GET, SET, GET through ioredis with backup reads, 200 times, and prints the wrong replies in JSON.
// Usage: mixed_pipelines.js HOST PORT
'use strict';

const [host, port] = process.argv.slice(2);

async function main() {
  const db = new (require('ioredis').Cluster)([{ host, port }], { scaleReads: 'slave' });
  const wrong = [];
  for (let n = 0; n < 200; ++n) {
    const key = `{m${n}}:k`;
    await db.set(key, 'old');
    const outcomes = await db.pipeline().get(key).set(key, 'new').get(key).exec();
    const replies = outcomes.map(([error, reply]) => error?.message ?? reply);
    if (replies.join() !== 'old,OK,new') wrong.push(replies);
  }
  console.log(JSON.stringify(wrong));
  db.disconnect();
}

main();
