package com.worthwise.index;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CodeListTest {
    @Test
    void bandsStayWithinAListThatShrinks() {
        for (int count = 1; count < 100; count++) {
            CodeList list = new CodeList(new ListAllocator(), 1, 0);
            for (int documentId = 1; documentId <= count; documentId++) {
                list.addPosting(documentId, 0, new long[1], 0);
            }
            for (int documentId = 1; documentId <= count; documentId++) {
                list.reassignPosting(documentId, 0, CodeList.NO_DOCUMENT);
                for (int bandCount = 1; bandCount <= CodeList.BAND_COUNT; bandCount++) {
                    assertThat(list.getSuffixStart(bandCount)).isBetween(0, list.getSuffixStart(bandCount - 1));
                }
            }
        }
    }
}
