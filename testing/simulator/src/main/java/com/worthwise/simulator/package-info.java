/**
 * Runs production code on one thread with a virtual clock, network and disks. One seed determines a whole run.
 *
 * <p>Start with {@link com.worthwise.simulator.Simulation}.
 */
package com.worthwise.simulator;
