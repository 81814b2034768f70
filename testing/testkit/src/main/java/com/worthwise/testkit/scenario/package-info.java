/**
 * Failure scenarios, which run checked traffic against a cluster and count the violations of its promises.
 * {@link ScenarioCommand} is the entry point, and each scenario is a class that implements {@link Scenario}.
 * docs/testing.md lists them.
 */
package com.worthwise.testkit.scenario;
