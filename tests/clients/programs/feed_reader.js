// Prints the first change that a library gets from a feed. Usage: feed_reader.js LIBRARY PORT PASSWORD ID
const [library, port, password, start] = process.argv.slice(2);
const url = `redis://:${password}@127.0.0.1:${port}`;

// Gives a function from an id to the next entry's id and fields.
async function connect() {
  if (library === "ioredis") {
    const client = new (require("ioredis"))(url);
    return async (id) => (await client.xread("COUNT", 1, "BLOCK", 0, "STREAMS", "changes", id))[0][1][0];
  }
  const client = await require("redis").createClient({url}).connect();
  return async (id) => {
    const [entry] = (await client.xRead({key: "changes", id}, {COUNT: 1, BLOCK: 0}))[0].messages;
    return [entry.id, Object.entries(entry.message).flat()];
  };
}

connect().then(async (next) => {
  let [id, fields] = [start, []];
  while (fields[1] !== "set") [id, fields] = await next(id);
  process.stdout.write(fields.join(" ") + "\n", () => process.exit());
});
