// The driver has no types for this internal module, which the plug-in uses.
import type { Client, ExecutionOptions, types } from 'cassandra-driver';

export function send(request: object, options: ExecutionOptions, client: Client): Promise<types.ResultSet>;
