package com.worthwise.gateway.admin;

import com.google.protobuf.Empty;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.AuditFields;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.BackupOperationRequest;
import com.worthwise.runtime.http.HttpResponse;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The status of the backup, and the operations that flush, verify and restore it. */
public final class BackupApi {
    private static final int MAX_URL_BYTES = 900;

    private final ControllerCalls controller;
    private final Supplier<String> timelineConflict;

    /** {@code timelineConflict} returns why the cluster refuses its clients, or an empty string. */
    BackupApi(ControllerCalls controller, Supplier<String> timelineConflict) {
        this.timelineConflict = timelineConflict;
        this.controller = controller;
    }

    public CompletableFuture<HttpResponse> getBackup(ApiRequest request) {
        request.requireEmptyBody();
        return controller
                .readState(BackupMethods.GET_REPORT, Empty.getDefaultInstance(), ErrorCode.UNAVAILABLE)
                .thenApply(report -> JsonOutput.createResponse(200, json -> {
                    json.writeStringField("state", report.getState().name().toLowerCase(Locale.ROOT));
                    json.writeStringField("url", report.getUrl().isEmpty() ? null : report.getUrl());
                    json.writeStringField("detail", report.getDetail());
                    json.writeStringField("oldest_time", formatTime(report.getOldestTimeMillis()));
                    json.writeStringField("newest_time", formatTime(report.getNewestTimeMillis()));
                    json.writeNumberField("lag_ms", report.getLagMillis());
                    json.writeNumberField("vector_lag_ms", report.getVectorLagMillis());
                    json.writeNumberField("size_bytes", report.getSizeBytes());
                }));
    }

    public CompletableFuture<HttpResponse> startFlush(ApiRequest request) {
        ClusterApi.parseStringFields(request);
        return startOperation(BackupOperationRequest.newBuilder().setFlush(true));
    }

    public CompletableFuture<HttpResponse> startVerification(ApiRequest request) {
        BackupOperationRequest.Builder operation =
                BackupOperationRequest.newBuilder().setVerifiedUrl("");
        request.parseBody((input, name) -> {
            if (!name.equals("from")) {
                throw JsonInput.createUnknownFieldError(name);
            }
            operation.setVerifiedUrl(readUrl(request, input, name));
        });
        return startOperation(operation);
    }

    public CompletableFuture<HttpResponse> startRestore(ApiRequest request) {
        BackupOperationRequest.Restore.Builder restore = BackupOperationRequest.Restore.newBuilder();
        AuditFields audit = request.getAuditFields();
        request.parseBody((input, name) -> {
            switch (name) {
                case "from" -> restore.setUrl(readUrl(request, input, name));
                case "at" -> restore.setTimeMillis(parseTime(audit.addField(name, input.readString(name))));
                case "take_over" -> restore.setTakeOver(audit.addFlag(name, input.readBoolean(name)));
                case "skip_vectors" -> restore.setSkipVectors(audit.addFlag(name, input.readBoolean(name)));
                case "workspace_id" ->
                    restore.setWorkspaceKey(Keys.createWorkspaceKey(audit.addField(name, input.readIdentifier(name))));
                case "as" ->
                    restore.setTargetWorkspaceKey(
                            Keys.createWorkspaceKey(audit.addField(name, input.readIdentifier(name))));
                case "overwrite" -> restore.setOverwrite(audit.addFlag(name, input.readBoolean(name)));
                case "cancel" -> restore.setCancel(audit.addFlag(name, input.readBoolean(name)));
                default -> throw JsonInput.createUnknownFieldError(name);
            }
        });
        requireValid(restore.getCancel() || !restore.getUrl().isEmpty(), "from is required");
        if (restore.getWorkspaceKey().isEmpty()) {
            requireValid(
                    restore.getTargetWorkspaceKey().isEmpty() && !restore.getOverwrite() && !restore.getCancel(),
                    "as, overwrite and cancel need a workspace");
        } else {
            requireValid(!restore.getTakeOver(), "only the restore of a whole cluster can take a backup over");
            String conflict = timelineConflict.get();
            if (!conflict.isEmpty()) {
                throw new ApiException(ErrorCode.UNAVAILABLE, conflict);
            }
        }
        if (restore.getTargetWorkspaceKey().isEmpty()) {
            restore.setTargetWorkspaceKey(restore.getWorkspaceKey());
        }
        return startOperation(BackupOperationRequest.newBuilder().setRestore(restore));
    }

    private CompletableFuture<HttpResponse> startOperation(BackupOperationRequest.Builder request) {
        return controller
                .changeState(
                        BackupMethods.START_OPERATION,
                        request.setOperationId(BackupMethods.OPERATION_ID_PREFIX + controller.generateId())
                                .build())
                .thenApply(status -> JsonOutput.createResponse(
                        202, json -> json.writeStringField("operation_id", status.getOperationId())));
    }

    /** Also takes the forms that date, PostgreSQL and Python print: a space for the T, a decimal comma, and +0900. */
    static long parseTime(String text) {
        try {
            return OffsetDateTime.parse(
                            text.replace(' ', 'T').replace(',', '.').replaceFirst("([+-]\\d\\d)(\\d\\d)$", "$1:$2"))
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeException | ArithmeticException _) {
            throw ApiException.ofInvalidRequest(
                    "at must be an ISO 8601 time with an offset, such as 2027-01-09T16:30:00Z, but is "
                            + ApiException.quoteInput(text));
        }
    }

    /** The audit line omits the user information and the query, where a caller may have put credentials. */
    private static String readUrl(ApiRequest request, JsonInput input, String name) throws IOException {
        String url = input.readString(name, MAX_URL_BYTES);
        request.getAuditFields().addField(name, url.replaceAll("(?s)(?<=//).*@|\\?.*", ""));
        return url;
    }

    private static @Nullable String formatTime(long timeMillis) {
        return timeMillis == 0 ? null : Instant.ofEpochMilli(timeMillis).toString();
    }

    private static void requireValid(boolean valid, String message) {
        if (!valid) {
            throw ApiException.ofInvalidRequest(message);
        }
    }
}
