/** Checks each label, bound and omission that an engine sends, at the step that sends it, against messages and disks. */
package io.rondo.simulator.claim;
