/**
 * What a replica remembers. Other packages read these classes, and change them only through {@code ReplicaState}, which
 * journals every change that must survive a crash.
 */
package io.rondo.protocol.state;
