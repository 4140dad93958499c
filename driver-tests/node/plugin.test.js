// The installed plug-in, through the proxy of resends/fault_proxy.py.
import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { after, before, test } from 'node:test';
import { promisify } from 'node:util';
import cassandra from 'cassandra-driver';
import { enableExactlyOnce, getStatus, UnknownOutcomeError } from 'rondo-plugin';

const { Client, concurrent, mapping, types } = cassandra;

const KEYSPACE = 'node_plugin';
const CREDIT = 'UPDATE wallets SET coins = coins + 1 WHERE player = ?';
const PREPARED = { prepare: true };
const codes = types.responseErrorCodes;

const clients = [];
const direct = createClient({ protocolOptions: {}, keyspace: undefined });
const client = enableExactlyOnce(createClient());
const clientWithoutResends = enableExactlyOnce(createClient(), { resendTimeout: 0 });

function createClient(options) {
  const contactPoints = process.env.RONDO_HOSTS.split(',');
  const protocolOptions = { port: Number(process.env.RONDO_PROXY_PORT), maxVersion: 4 };
  clients.push(new Client({ contactPoints, localDataCenter: 'dc1', keyspace: KEYSPACE, protocolOptions, ...options }));
  return clients.at(-1);
}

async function createWallet(fault = 'late', coins = 0) {
  const player = `fault:${fault}:${randomUUID()}`;
  await direct.execute('INSERT INTO wallets (player, coins) VALUES (?, ?)', [player, coins], PREPARED);
  return player;
}

async function readCoins(player) {
  return (await direct.execute('SELECT coins FROM wallets WHERE player = ?', [player])).first().coins;
}

async function catchUnknownOutcome(write) {
  const error = await write.catch((caught) => caught);
  assert.ok(error instanceof UnknownOutcomeError, `expected UnknownOutcomeError, got ${error}`);
  return error;
}

before(async () => {
  await direct.execute(`CREATE KEYSPACE ${KEYSPACE} WITH replication = {'class': 'NetworkTopologyStrategy'}`);
  await direct.execute(`USE ${KEYSPACE}`);
  await client.execute('CREATE TABLE wallets (player text PRIMARY KEY, coins int, badges list<text>)');
});

after(async () => {
  await direct.execute(`DROP KEYSPACE ${KEYSPACE}`).finally(() => Promise.all(clients.map((each) => each.shutdown())));
});

test('each form of a write applies once after a timeout', async () => {
  const player = await createWallet();
  const writes = [
    () => client.execute(CREDIT, [player]),
    () => client.execute(CREDIT, [player], PREPARED),
    () => client.execute(CREDIT, { player }, PREPARED),
    () => client.execute(`\ufeff /* a\n * b */ -- c\r\n// d\n\t${CREDIT.toLowerCase()}`, [player]),
    () => client.execute(`BEGIN TRANSACTION ${CREDIT}; COMMIT TRANSACTION`, [player], PREPARED),
    () => client.batch([{ query: CREDIT, params: [player] }], PREPARED),
    () => client.batch([CREDIT.replace('?', `'${player}'`)]),
    () => client.stream(CREDIT, [player]).toArray(),
    promisify((callback) => client.execute(CREDIT, [player], callback)),
    promisify((callback) => client.eachRow(CREDIT, [player], PREPARED, () => {}, callback)),
  ];
  for (const [index, write] of writes.entries()) {
    await write();
    assert.equal(await readCoins(player), index + 1, `write ${index}`);
  }
});

test('shared parameters and options get an ID for each execution', async () => {
  const player = await createWallet();
  await concurrent.executeConcurrent(client, CREDIT, Array(100).fill([player]));
  assert.equal(await readCoins(player), 100);
});

test('a resend has the values of the call', async () => {
  const players = [await createWallet(), await createWallet()];
  const params = [players[0]];
  const write = client.execute(CREDIT, params, PREPARED);
  params[0] = players[1];
  await write;
  assert.deepEqual(await Promise.all(players.map(readCoins)), [1, 0]);
});

test('a resend returns the first result', async () => {
  const debit = 'UPDATE wallets SET coins -= 7 WHERE player = :player';
  const transaction = `BEGIN TRANSACTION LET w = (SELECT coins FROM wallets WHERE player = :player); SELECT w.coins;
    IF w.coins >= 7 THEN ${debit}; END IF COMMIT TRANSACTION`;
  for (const query of [`${debit} IF coins >= 7`, transaction]) {
    const params = { player: await createWallet('late', 10) };
    assert.equal((await client.execute(query, params, PREPARED)).wasApplied(), true);
    const result = await client.execute(query, params, PREPARED);
    assert.deepEqual([result.wasApplied(), result.first().values().at(-1)], [false, 3]);
  }
});

test('counters, generated keys, paging and schema statements work', async () => {
  await client.execute('CREATE TABLE visits (page text PRIMARY KEY, total counter)');
  await client.execute("UPDATE visits SET total = total + 1 WHERE page = 'fault:late:'");
  assert.equal((await client.execute('SELECT total FROM visits')).first().total.toNumber(), 1);

  await client.execute('CREATE TABLE events (id uuid PRIMARY KEY, note text)');
  await client.batch(Array(5).fill("INSERT INTO events (id, note) VALUES (uuid(), 'fault:late:')"));
  const firstPage = await client.execute('SELECT id FROM events', [], { fetchSize: 2 });
  assert.equal((await Array.fromAsync(firstPage)).length, 5);
  await client.execute('TRUNCATE events');
  assert.equal((await client.execute('SELECT id FROM events')).rowLength, 0);
});

test('other statements are not resent', async () => {
  for (const query of ['SELECT * FROM wallets', '/* UPDATE */ DROP TABLE IF EXISTS absent']) {
    await assert.rejects(client.execute(`${query} -- fault:late:node`), { code: codes.writeTimeout });
  }
});

test('an application keeps its request ID and payload', async () => {
  const player = await createWallet('');
  const creditWithId = CREDIT.replace('SET', `USING REQUEST_ID ${types.TimeUuid.now()} SET`);
  const customPayload = { 'request-id': types.TimeUuid.now().getBuffer() };
  for (let index = 0; index < 2; index++) {
    await client.execute(creditWithId, [player]);
    await client.execute(CREDIT, [player], { customPayload });
  }
  assert.equal(await readCoins(player), 2);

  const queryOptions = { customPayload: Object.freeze({ trace: Buffer.of(1) }) };
  const params = [await createWallet('payload')];
  await client.execute(CREDIT, params, queryOptions);
  await enableExactlyOnce(createClient({ queryOptions })).batch([{ query: CREDIT, params }]);
  assert.equal(await readCoins(params[0]), 2);
});

test('a wrong wall clock has no effect', async (context) => {
  const player = await createWallet();
  const getTime = Date.now;
  for (const days of [30, -30]) {
    context.mock.method(Date, 'now', () => getTime() + days * 86_400_000);
    await client.execute(CREDIT, [player]);
    context.mock.reset();
  }
  assert.equal(await readCoins(player), 2);
});

test('an unknown outcome has a transaction ID and a status', async () => {
  const resendingClient = enableExactlyOnce(createClient(), { resendTimeout: 50 });
  for (const [fault, status] of Object.entries({ silent: 'APPLIED', lost: 'ABORTED' })) {
    const player = await createWallet(fault);
    const error = await catchUnknownOutcome(resendingClient.execute(CREDIT, [player]));
    assert.match(error.message, new RegExp(`transaction -?\\d+:${error.requestId}`));
    assert.equal(error.cause.code, codes.writeTimeout);
    assert.equal(await error.getStatus(), status);
    assert.equal(await getStatus(direct, error.transactionId), status);
    assert.equal(await readCoins(player), status === 'APPLIED' ? 1 : 0);
  }
});

test('the status is available although no node reported the transaction ID', async () => {
  const error = await catchUnknownOutcome(clientWithoutResends.execute(CREDIT, [await createWallet('isolated')]));
  assert.equal(error.transactionId, undefined);
  assert.equal(await error.getStatus(), 'APPLIED');
});

test("a refusal of the driver's own resend is an unknown outcome", async () => {
  const params = [await createWallet('closed')];
  const error = await catchUnknownOutcome(clientWithoutResends.execute(CREDIT, params, { isIdempotent: true }));
  assert.equal(await error.getStatus(), 'APPLIED');
});

test('definite errors are those of the driver', async () => {
  const refusedParams = [await createWallet('refused')];
  await assert.rejects(client.execute(CREDIT, refusedParams), { code: codes.overloaded });
  await assert.rejects(client.execute('DELETE FROM absent WHERE k = 1'), { code: codes.invalid });
  await assert.rejects(client.execute('DELETE FORM', [], { isIdempotent: true }), { code: codes.syntaxError });
  await assert.rejects(client.execute(CREDIT, [5], PREPARED), TypeError);
  await assert.rejects(client.execute(CREDIT, [await createWallet('late', 2 ** 31 - 1)]), { code: codes.invalid });
});

test('writes of the Mapper apply once', async () => {
  const mapper = new mapping.Mapper(client);
  const wallets = mapper.forModel('wallets');
  const player = `fault:late:${randomUUID()}`;
  assert.equal((await wallets.insert({ player }, { ifNotExists: true })).wasApplied(), true);
  assert.equal((await wallets.insert({ player }, { ifNotExists: true })).wasApplied(), false);
  await wallets.update({ player, badges: mapping.q.append(['first']) });
  await mapper.batch([wallets.batching.update({ player, badges: mapping.q.append(['second']) })]);
  const result = await direct.execute('SELECT badges FROM wallets WHERE player = ?', [player]);
  assert.deepEqual(result.first().badges, ['first', 'second']);
});
