// Runs against the three-node cluster whose addresses are in RONDO_HOSTS and whose directory is RONDO_CLUSTER.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { after, before, test } from 'node:test';
import cassandra from 'cassandra-driver';
import { RondoClient } from './rondo-client.js';

const options = { contactPoints: process.env.RONDO_HOSTS.split(','), localDataCenter: 'dc1' };
const driver = new cassandra.Client(options);
const client = new RondoClient(options);

before(async () => {
  await driver.execute(
    "CREATE KEYSPACE IF NOT EXISTS nodejs WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}",
  );
  await driver.execute('CREATE TABLE IF NOT EXISTS nodejs.drops (id uuid PRIMARY KEY, stock int)');
  await client.connect();
});

after(() => Promise.all([driver.shutdown(), client.close()]));

async function createDrop(stock) {
  const id = cassandra.types.Uuid.random();
  await driver.execute('INSERT INTO nodejs.drops (id, stock) VALUES (?, ?)', [id, stock], { prepare: true });
  return id;
}

function createStatusQuery(id, requestId) {
  return { query: 'SELECT transaction_status(?) FROM nodejs.drops WHERE id = ?', params: [requestId, id] };
}

function buyUnit(id, requestId = client.generateRequestId()) {
  const statement = { query: 'UPDATE nodejs.drops SET stock = stock - 1 WHERE id = ? IF stock > 0', params: [id] };
  return client.write(statement, requestId, createStatusQuery(id, requestId));
}

async function readStock(id) {
  return (await client.read({ query: 'SELECT stock FROM nodejs.drops WHERE id = ?', params: [id] })).first().stock;
}

test('a repeated request is applied once', async () => {
  const id = await createDrop(5);
  const requestId = client.generateRequestId();

  assert.deepEqual(await Promise.all([1, 2, 3].map(() => buyUnit(id, requestId))), [true, true, true]);
  assert.equal(await readStock(id), 4);
  assert.equal((await client.read(createStatusQuery(id, requestId))).first().get(0), 'APPLIED');
});

test('a transaction reports whether its condition was true', async () => {
  const id = await createDrop(1);
  const query = `
    BEGIN TRANSACTION
      LET offer = (SELECT stock FROM nodejs.drops WHERE id = ?);
      IF offer.stock > 0 THEN UPDATE nodejs.drops SET stock = 0 WHERE id = ?; END IF
    COMMIT TRANSACTION`;

  for (const expected of [true, false]) {
    const requestId = client.generateRequestId();
    assert.equal(await client.write({ query, params: [id, id] }, requestId, createStatusQuery(id, requestId)), expected);
  }
});

test('a read returns the rows of all pages', async () => {
  const slots = Array.from({ length: 12_000 }, (_, slot) => slot);
  await driver.execute('CREATE TABLE nodejs.items (player int, slot int, count int, PRIMARY KEY (player, slot))');
  for (let start = 0; start < slots.length; start += 500) {
    const update = 'UPDATE nodejs.items SET count = 1 WHERE player = 1 AND slot IN ?';
    await driver.execute(update, [slots.slice(start, start + 500)], { prepare: true });
  }

  const result = await client.read({ query: 'SELECT slot FROM nodejs.items WHERE player = 1', params: [] });

  assert.equal(result.rowLength, slots.length);
  assert.deepEqual(result.rows.map((row) => row.slot), slots);
  assert.deepEqual(await Array.fromAsync(result, (row) => row.slot), slots);
});

test('a reused request ID is an error', async () => {
  const id = await createDrop(5);
  const requestId = client.generateRequestId();
  const restock = { query: 'UPDATE nodejs.drops SET stock = 9 WHERE id = ?', params: [id] };

  assert.equal(await buyUnit(id, requestId), true);
  await assert.rejects(client.write(restock, requestId, createStatusQuery(id, requestId)), /already used/);
});

test('a status query aborts a write that was not sent', async () => {
  const id = await createDrop(5);
  const requestId = client.generateRequestId();

  assert.equal((await client.read(createStatusQuery(id, requestId))).first().get(0), 'ABORTED');
  await assert.rejects(buyUnit(id, requestId), cassandra.errors.ResponseError);
  assert.equal(await readStock(id), 5);
});

test('200 buyers get exactly 100 units while a node is paused', async () => {
  const id = await createDrop(101);
  await buyUnit(id);
  const pid = Number(readFileSync(`${process.env.RONDO_CLUSTER}/node1/pid`, 'utf8'));

  process.kill(pid, 'SIGSTOP');
  const results = await Promise.all(Array.from({ length: 200 }, () => buyUnit(id))).finally(() =>
    process.kill(pid, 'SIGCONT'),
  );

  assert.equal(results.filter(Boolean).length, 100);
  assert.equal(await readStock(id), 0);
});
