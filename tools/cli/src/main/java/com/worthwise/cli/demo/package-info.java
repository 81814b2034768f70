/** A tour of the main job on a temporary cluster, which checks each claim that it prints. */
package com.worthwise.cli.demo;
