/**
 * How a node finds the controller and the log partitions. All routing state is a cache: a partition checks every request
 * itself, and a wrong guess costs one retry.
 */
package com.worthwise.routing;
