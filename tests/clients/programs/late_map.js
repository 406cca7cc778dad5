// 40 clients of ioredis. At the first line, each sends a pipeline for every key in it. Prints how many left `old`.
const [host, port] = process.argv.slice(2);
const { once } = require('events');
process.on('unhandledRejection', () => {});
const clients = Array.from({ length: 40 }, () => new (require('ioredis').Cluster)([{ host, port }]).on('error', () => {}));

async function keepsOlder(db, key) {
  const results = await db.pipeline().set(key, 'old').set(key, 'new').exec();
  return results.every(([error]) => !error) && await db.get(key) === 'old';
}

// Not events.once, which would give up for good at an error that ioredis goes on from.
Promise.all(clients.map((db) => new Promise((ready) => db.once('ready', ready)))).then(async () => {
  console.log('true');
  const [line] = await once(require('readline').createInterface({ input: process.stdin }), 'line');
  const calls = clients.flatMap((db, n) => line.split(' ').map((tag) => keepsOlder(db, `{${tag}}${n}`).catch(() => false)));
  console.log((await Promise.all(calls)).filter(Boolean).length);
  process.exit();
});
