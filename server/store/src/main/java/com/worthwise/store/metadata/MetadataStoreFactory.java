package com.worthwise.store.metadata;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.GetMetadataRequest;
import com.worthwise.protocol.message.GetMetadataResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.store.ReadAdmission;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReadOperation;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.Store;
import com.worthwise.store.StoreFactory;
import java.util.Map;

/** Plugs the metadata store into the replica runtime. */
public final class MetadataStoreFactory implements StoreFactory {
    @Override
    public Role getRole() {
        return Role.METADATA;
    }

    @Override
    public RowFormat getRowFormat() {
        return new RowFormat(
                StoredFormat.METADATA_ROWS,
                Map.of(1, RowMigration.COMPATIBLE, 2, RowMigration.COMPATIBLE, 3, RowMigration.COMPATIBLE));
    }

    @Override
    public Table getDocumentTable() {
        return MetadataStore.DOCUMENTS;
    }

    @Override
    public void registerHandlers(Transport transport, ReadAdmission admission) {
        transport.registerHandler(
                StoreMethods.GET_METADATA,
                request -> admission.submitRead(MetadataStore.class, request.getTarget(), new MetadataRead(request)));
    }

    @Override
    public Store openStore(ReplicaHandle replica) {
        return new MetadataStore(replica.getDatabase());
    }

    private record MetadataRead(GetMetadataRequest request)
            implements ReadOperation<MetadataStore, GetMetadataResponse> {
        @Override
        public ByteString getFirstKey() {
            return request.getDocumentKeysCount() == 0 ? ByteString.EMPTY : request.getDocumentKeys(0);
        }

        @Override
        public ReadCost estimateCost(MetadataStore store) {
            return store.estimateCost(request);
        }

        @Override
        public long getMaxResponseBytes() {
            return request.getMaxResponseBytes();
        }

        @Override
        public DocumentFilter getFilter() {
            return request.getFilter();
        }

        @Override
        public boolean isWithinRange(KeyRange range) {
            for (ByteString documentKey : request.getDocumentKeysList()) {
                if (!KeyRanges.containsKey(range, documentKey)) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public GetMetadataResponse readRows(MetadataStore store, Freshness freshness) {
            return store.readRows(request).setFreshness(freshness).build();
        }
    }
}
