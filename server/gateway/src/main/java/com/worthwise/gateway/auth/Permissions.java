package com.worthwise.gateway.auth;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.message.ApiKey;
import java.util.Locale;
import java.util.Set;

/**
 * What one key may do. The admin scope includes the others, because its holder can create any key.
 *
 * @param workspaceIds empty for all workspaces
 */
public record Permissions(String keyId, Set<ApiKey.Scope> scopes, Set<String> workspaceIds) {
    static final Permissions ADMINISTRATOR = new Permissions("administrator", Set.of(ApiKey.Scope.ADMIN), Set.of());

    public void requireScope(ApiKey.Scope scope) {
        if (!scopes.contains(scope) && !scopes.contains(ApiKey.Scope.ADMIN)) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "the API key lacks the scope " + scope.name().toLowerCase(Locale.ROOT));
        }
    }

    public void requireWorkspace(String workspaceId) {
        if (!workspaceIds.isEmpty() && !workspaceIds.contains(workspaceId)) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "the API key is not valid for workspace " + ApiException.quoteInput(workspaceId));
        }
    }
}
