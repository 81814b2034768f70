package com.worthwise.testkit.workload;

import com.worthwise.client.model.SearchMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One search request, and what its client knew before sending it. */
public final class Search {
    final int workspace;
    final long startNanos;
    final long ackedWorkspaceVersion;
    private final String workspaceId;
    private final IdStyle idStyle;
    private final String query;
    private final SearchMode mode;
    private final int topK;
    private final boolean exact;
    private final @Nullable UserRange users;

    /** If it is not null, it replaces {@link #users}. */
    private final @Nullable PageFilter filter;

    Search(
            PageStates pages,
            int workspace,
            String query,
            SearchMode mode,
            int topK,
            @Nullable UserRange users,
            @Nullable PageFilter filter,
            boolean exact) {
        this.workspace = workspace;
        this.workspaceId = pages.getCorpus().getWorkspaceId(workspace);
        this.idStyle = pages.getCorpus().getShape().idStyle();
        this.query = query;
        this.mode = mode;
        this.topK = topK;
        this.users = users;
        this.filter = filter;
        this.exact = exact;
        this.ackedWorkspaceVersion = pages.getAckedVersion(workspace);
        this.startNanos = pages.getClock().getMonotonicNanos();
    }

    public int getWorkspace() {
        return workspace;
    }

    public String getWorkspaceId() {
        return workspaceId;
    }

    public String getQuery() {
        return query;
    }

    public SearchMode getMode() {
        return mode;
    }

    public int getTopK() {
        return topK;
    }

    public boolean isExact() {
        return exact;
    }

    public PageFilter.@Nullable Range getAttributeRange() {
        return filter == null ? null : filter.attributeRange();
    }

    @Nullable
    PageId parseDocumentId(String documentId) {
        return idStyle.parseDocumentId(workspace, documentId);
    }

    boolean admitsPage(Page page) {
        return filter == null ? page.isReadableBy(users) : filter.admitsPage(page);
    }

    /** Returns null for the default, which is {@code *} alone. */
    public @Nullable List<String> listPrincipals() {
        if (filter != null) {
            return idStyle.formatPrincipals(workspace, List.copyOf(filter.principals()));
        }
        if (users == null) {
            return null;
        }
        List<String> principals = users.listPrincipals();
        principals.addFirst("*");
        return idStyle.formatPrincipals(workspace, principals);
    }
}
