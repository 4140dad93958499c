// The Node.js agent's commands for resends/outcomes.py, which describes them.
import { promisify } from 'node:util';
import { UnknownOutcomeError } from 'rondo-plugin';

const executionsByKey = new Map();

export async function runOutcomeCommand(client, [command, form, isIdempotent, key, ...words]) {
  if (command === 'overwrite') {
    executionsByKey.get(key).buffer[3]++;
    return 'ok';
  }
  if (command === 'inspect') {
    const { error, values } = executionsByKey.get(key);
    return error ? error.getStatus() : values.length;
  }
  const execution = { buffer: Buffer.alloc(4), values: [] };
  execution.buffer.writeInt32BE(Number(key));
  executionsByKey.set(key, execution);
  const options = { prepare: form === 'prepared', isIdempotent: isIdempotent === '1', fetchSize: 2, autoPage: true };
  try {
    await executeStatements(client, words.join(' ').split(';'), options, execution);
  } catch (error) {
    if (!(error instanceof UnknownOutcomeError)) {
      throw error;
    }
    execution.error = error;
    return 'unknown';
  }
  return command === 'read' ? execution.values.join() : 'ok';
}

function executeStatements(client, texts, options, { buffer, values }) {
  const params = [buffer];
  if (texts.length > 1) {
    return client.batch([texts[0], { query: texts[1], params }], options);
  }
  return promisify(client.eachRow).call(client, texts[0], params, options, (_, row) => values.push(row.get(0)));
}
