package com.worthwise.keyword;

import com.worthwise.index.TermRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.FilteredTermsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The chunks with an access term in one range. */
final class AccessQuery extends MultiTermQuery {
    private final BytesRef start;
    private final BytesRef end;
    private final Runnable timeoutCheck;

    private AccessQuery(int workspaceNumber, TermRange range, Runnable timeoutCheck) {
        super(ChunkFields.ACCESS, CONSTANT_SCORE_BLENDED_REWRITE);
        this.timeoutCheck = timeoutCheck;
        start = ChunkFields.createTerm(workspaceNumber, range.start());
        end = ChunkFields.createTerm(workspaceNumber, range.end());
    }

    /** Returns the query for the chunks with a term in one of {@code ranges}, or without indexed access terms. */
    static Query createClause(int workspaceNumber, List<TermRange> ranges, Runnable timeoutCheck) {
        BooleanQuery.Builder clause = new BooleanQuery.Builder();
        List<BytesRef> terms =
                new ArrayList<>(List.of(ChunkFields.createTerm(workspaceNumber, ChunkFields.EMPTY_TERM)));
        for (TermRange range : ranges) {
            if (Arrays.equals(range.end(), TermRange.ofTerm(range.start()).end())) {
                terms.add(ChunkFields.createTerm(workspaceNumber, range.start()));
            } else {
                // Lucene's own range query builds an automaton, which fails for long bounds.
                clause.add(new AccessQuery(workspaceNumber, range, timeoutCheck), BooleanClause.Occur.SHOULD);
            }
        }
        return clause.add(new TermInSetQuery(ChunkFields.ACCESS, terms), BooleanClause.Occur.SHOULD)
                .build();
    }

    @Override
    protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
        timeoutCheck.run();
        return new FilteredTermsEnum(terms.iterator()) {
            @Override
            protected @Nullable BytesRef nextSeekTerm(@Nullable BytesRef currentTerm) {
                return currentTerm == null ? start : null;
            }

            @Override
            protected FilteredTermsEnum.AcceptStatus accept(BytesRef term) {
                return term.compareTo(end) < 0
                        ? FilteredTermsEnum.AcceptStatus.YES
                        : FilteredTermsEnum.AcceptStatus.END;
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return "access range";
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AccessQuery query && start.equals(query.start) && end.equals(query.end);
    }

    @Override
    public int hashCode() {
        return Objects.hash(start, end);
    }
}
