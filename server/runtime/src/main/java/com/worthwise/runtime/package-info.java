/**
 * Everything that protocol code needs from its surroundings, behind {@link com.worthwise.runtime.NodeEnvironment}.
 *
 * <p>Code of the log, the controller, the stores and the gateway takes time, randomness, threads, network and disk
 * from that interface alone and never waits for another thread, so that the simulator can run it from one seed.
 */
package com.worthwise.runtime;
