// The Node.js driver's agent. resends/agent.py describes its arguments and input.
import { readFileSync } from 'node:fs';
import { createInterface } from 'node:readline';
import cassandra from 'cassandra-driver';
import { enableExactlyOnce } from 'rondo-plugin';
import { runOutcomeCommand } from './outcome-commands.js';

const { Client, mapping, policies, types } = cassandra;
const ERROR_NAMES = {
  [types.responseErrorCodes.writeTimeout]: 'WriteTimeout',
  [types.responseErrorCodes.readTimeout]: 'ReadTimeout',
};

const [host, port, optionList, statementsFile] = process.argv.slice(2);
const lines = readFileSync(statementsFile, 'utf8').trim().split('\n');
const texts = Object.fromEntries(lines.map((line) => line.match(/(\S+) (.*)/).slice(1)));
const hasOutcomes = optionList.includes('outcomes');
const client = createClient(optionList.split(','));
const flags = new mapping.Mapper(client).forModel('flags');

function createClient(options) {
  const selectedPolicies = {};
  if (options.includes('spec') || options.includes('quickspec')) {
    const { ConstantSpeculativeExecutionPolicy } = policies.speculativeExecution;
    const delayMillis = options.includes('spec') ? 200 : 10;
    selectedPolicies.speculativeExecution = new ConstantSpeculativeExecutionPolicy(delayMillis, 1);
  }
  if (options.includes('noretry')) {
    selectedPolicies.retry = new policies.retry.FallthroughRetryPolicy();
  }
  const created = new Client({
    contactPoints: [host],
    localDataCenter: 'dc1',
    keyspace: 'resends',
    policies: selectedPolicies,
    protocolOptions: { port: Number(port), maxVersion: 4 },
  });
  return options.includes('plugin') ? enableExactlyOnce(created, hasOutcomes ? { resendTimeout: 300 } : {}) : created;
}

function executeStatement(kind, isIdempotent, key, value) {
  const options = { prepare: true, isIdempotent };
  if (kind === 'plain') {
    return flags.update({ k: key, v: value });
  }
  if (kind === 'batch') {
    return client.batch([{ query: texts.plain, params: [value, key] }], options);
  }
  return client.execute(texts[kind], kind === 'release' || kind === 'read' ? [key] : [value, key], options);
}

async function runStatements([kind, ...numbers]) {
  const [isIdempotent, firstKey, value, count] = numbers.map(Number);
  let result;
  for (let key = firstKey; key < firstKey + count; key++) {
    result = await executeStatement(kind, isIdempotent === 1, key, value);
  }
  return result.wasApplied() ? 'ok' : 'not-applied';
}

async function executeLine(line) {
  const [tag, ...fields] = line.split(' ');
  let outcome;
  try {
    outcome = await (hasOutcomes ? runOutcomeCommand(client, fields) : runStatements(fields));
  } catch (error) {
    outcome = ERROR_NAMES[error.code] ?? error.name;
  }
  console.log(`@${tag} ${outcome}`);
}

await client.connect();
console.log('@ready ok');
for await (const line of createInterface({ input: process.stdin })) {
  executeLine(line);
}
await client.shutdown();
