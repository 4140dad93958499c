// The unmodified Node.js driver, with default settings, against the cluster in RONDO_HOSTS.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import cassandra from 'cassandra-driver';

const { Client, types } = cassandra;

const KEYSPACE = 'node_driver';
const PREPARED = { prepare: true };
const hosts = process.env.RONDO_HOSTS.split(',');
const client = new Client({ contactPoints: hosts.slice(0, 1), localDataCenter: 'dc1' });

before(async () => {
  await client.execute(`CREATE KEYSPACE ${KEYSPACE} WITH replication = {'class': 'NetworkTopologyStrategy'}`);
  await client.execute(`USE ${KEYSPACE}`);
  await client.execute('CREATE TYPE point (x int, y int)');
  await client.execute(`CREATE TABLE items (player text, slot int, name text, coins bigint, bought timestamp,
    tags set<text>, spots map<text, frozen<point>>, PRIMARY KEY (player, slot)) WITH CLUSTERING ORDER BY (slot DESC)`);
});

after(async () => {
  await client.execute(`DROP KEYSPACE ${KEYSPACE}`).finally(() => client.shutdown());
});

test('metadata describes the ring and the schema', async () => {
  assert.equal(client.hosts.length, hosts.length);
  const zones = client.getReplicas(KEYSPACE, Buffer.from('ann')).map((host) => host.rack);
  assert.deepEqual(zones.sort(), ['z1', 'z2', 'z3']);
  const table = await client.metadata.getTable(KEYSPACE, 'items');
  assert.deepEqual(
    table.partitionKeys.map((column) => column.name),
    ['player'],
  );
  assert.deepEqual(table.clusteringOrder, ['DESC']);
  assert.equal(table.isCompact, false);
});

test('named values of many types survive', async () => {
  const values = { name: "it's", bought: new Date(1e12), tags: ['a', 'b'], spots: { home: { x: 1, y: 2 } } };
  await client.execute(
    "INSERT INTO items (player, slot, name, bought, tags, spots) VALUES ('values', 0, :name, :bought, :tags, :spots)",
    values,
    PREPARED,
  );
  const result = await client.execute('SELECT name, bought, tags, spots FROM items WHERE player = ?', ['values']);
  assert.deepEqual({ ...result.first() }, values);
});

test('a failed conditional write reports the row', async () => {
  const insert = "INSERT INTO items (player, slot, name) VALUES ('cas', 0, ?) IF NOT EXISTS";
  assert.equal((await client.execute(insert, ['first'], PREPARED)).wasApplied(), true);
  const failed = await client.execute(insert, ['second'], PREPARED);
  assert.equal(failed.wasApplied(), false);
  assert.equal(failed.first().name, 'first');
});

test('batches and pages', async () => {
  const slots = Array.from({ length: 25 }, (_, slot) => slot);
  const query = "INSERT INTO items (player, slot) VALUES ('batch', ?)";
  await client.batch(
    slots.map((slot) => ({ query, params: [slot] })),
    PREPARED,
  );
  const found = [];
  for await (const row of await client.execute("SELECT slot FROM items WHERE player = 'batch'", [], {
    fetchSize: 10,
  })) {
    found.push(row.slot);
  }
  assert.deepEqual(found, slots.reverse());
});

test('a request ID in the payload applies once', async () => {
  await client.execute("INSERT INTO items (player, slot, coins) VALUES ('once', 0, 10)");
  const options = { customPayload: { 'request-id': types.TimeUuid.now().getBuffer() } };
  const debit = "UPDATE items SET coins = coins - 1 WHERE player = 'once' AND slot = 0";
  await client.execute(debit, [], options);
  await client.execute(debit, [], options);
  assert.equal((await client.execute("SELECT coins FROM items WHERE player = 'once'")).first().coins.toNumber(), 9);
});

test('an unsupported statement names the feature', async () => {
  await assert.rejects(client.execute('DROP MATERIALIZED VIEW items'), {
    code: types.responseErrorCodes.invalid,
    message: /materialized views/,
  });
});
