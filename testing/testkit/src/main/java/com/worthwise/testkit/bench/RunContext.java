package com.worthwise.testkit.bench;

import com.worthwise.testkit.workload.PageStates;
import com.worthwise.testkit.workload.Workload;

/** What the parts of one run share. */
record RunContext(SystemUnderTest system, PageStates pages, Workload workload, RunPlan plan, RunRecorder recorder) {}
