// The type checker compiles this application against the plug-in's declarations.
import { Client } from 'cassandra-driver';
import { enableExactlyOnce, getStatus, type TransactionStatus, UnknownOutcomeError } from 'rondo-plugin';

const client: Client = enableExactlyOnce(new Client({ localDataCenter: 'dc1' }), { resendTimeout: 5_000 });

export async function executeWrite(query: string): Promise<TransactionStatus> {
  try {
    return (await client.execute(query)).wasApplied() ? 'APPLIED' : 'NOT_APPLIED';
  } catch (error) {
    if (error instanceof UnknownOutcomeError) {
      return error.transactionId ? getStatus(client, error.transactionId) : error.getStatus();
    }
    throw error;
  }
}
