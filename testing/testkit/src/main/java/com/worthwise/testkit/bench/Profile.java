package com.worthwise.testkit.bench;

import com.worthwise.client.model.SearchMode;
import com.worthwise.testkit.workload.IdStyle;
import com.worthwise.testkit.workload.TextStyle;

/** The defaults of the options that distinguish a production cluster from the reference workload. */
enum Profile {
    REFERENCE(TextStyle.REFERENCE, IdStyle.REFERENCE, SearchMode.VECTOR, 0, 0),
    PRODUCTION(TextStyle.PROSE, IdStyle.UUID, SearchMode.HYBRID, 0.1, 3);

    final TextStyle textStyle;
    final IdStyle idStyle;
    final SearchMode searchMode;
    final double burstShare;
    final double age;

    Profile(TextStyle textStyle, IdStyle idStyle, SearchMode searchMode, double burstShare, double age) {
        this.textStyle = textStyle;
        this.idStyle = idStyle;
        this.searchMode = searchMode;
        this.burstShare = burstShare;
        this.age = age;
    }

    Deployment getDeployment() {
        return this == REFERENCE ? Deployment.PLAIN : new Deployment(3, true, 20, true);
    }
}
