/** Failure scenarios, which run checked traffic against a cluster and count the violations of its promises. */
package com.worthwise.testkit.scenario;
