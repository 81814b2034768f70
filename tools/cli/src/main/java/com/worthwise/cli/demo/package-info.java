/**
 * The command {@code demo}. {@link DemoCommand} starts a temporary cluster, and {@link DemoTour} writes, searches and
 * deletes pages on it, and checks each claim that it prints.
 */
package com.worthwise.cli.demo;
