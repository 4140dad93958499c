/** Applications that write through the driver models, and the checks of what they observe. */
package io.rondo.simulator.application;
