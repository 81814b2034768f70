/**
 * Checks what clients send and receive against the promises in docs/guarantees.md, with concurrent writers on one
 * document and with writes whose outcome is unknown. It uses the HTTP API only, on real processes and in the simulator.
 *
 * <p>Every write stores its own ID in the attribute {@code write}, and every put stores it in the title, so each hit
 * names the writes that produced it. The objects of one checker belong to one event loop.
 */
package com.worthwise.testkit.history;
