package com.worthwise.gateway.search;

import com.worthwise.gateway.http.Admission;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.runtime.http.HttpResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a search response. */
record SearchResult(
        List<Hit> hits,
        FreshnessReport freshness,
        boolean partial,
        @Nullable Explanation explanation) {
    SearchResult(List<Hit> hits, FreshnessReport freshness, boolean partial) {
        this(hits, freshness, partial, null);
    }

    HttpResponse toResponse(Admission admission, QueryModels.@Nullable Model model) {
        return HttpResponse.ofJson(200, JsonOutput.encodeObject(admission, json -> {
            JsonOutput.writeObjectsField(json, "hits", hits, Hit::writeFields);
            freshness.writeField(json);
            json.writeBooleanField("partial", partial);
            json.writeStringField("embedder", model == null ? null : EmbedderNames.formatName(model.embedder()));
            if (explanation != null) {
                explanation.writeField(json);
            }
        }));
    }
}
