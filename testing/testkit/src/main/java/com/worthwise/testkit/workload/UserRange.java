package com.worthwise.testkit.workload;

import java.util.ArrayList;
import java.util.List;

/** {@code count} consecutive users from {@code first}, wrapping around at {@code userCount}. */
record UserRange(int first, int count, int userCount) {
    boolean overlaps(UserRange other) {
        return Math.floorMod(other.first - first, userCount) < count
                || Math.floorMod(first - other.first, userCount) < other.count;
    }

    List<String> listPrincipals() {
        List<String> principals = new ArrayList<>(count + 1);
        for (int i = 0; i < count; i++) {
            principals.add("user:" + (first + i) % userCount);
        }
        return principals;
    }
}
