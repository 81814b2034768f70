package com.worthwise.gateway.search;

import com.worthwise.gateway.http.ApiException;

/** The field {@code mode} of a search. */
enum SearchMode {
    VECTOR,
    KEYWORD,
    HYBRID;

    static SearchMode parseName(String name) {
        return switch (name) {
            case "vector" -> VECTOR;
            case "keyword" -> KEYWORD;
            case "hybrid" -> HYBRID;
            default ->
                throw ApiException.ofInvalidRequest(
                        "mode must be vector, keyword or hybrid, but is " + ApiException.quoteInput(name));
        };
    }
}
