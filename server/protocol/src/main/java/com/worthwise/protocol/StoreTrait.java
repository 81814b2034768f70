package com.worthwise.protocol;

import com.worthwise.protocol.message.Role;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a store needs from the log, the controller and the gateways, which test for a trait instead of a role. */
public enum StoreTrait {
    /** Its feed includes titles. */
    TITLES,
    /** Its feed includes readers and attributes. */
    ACCESS_FIELDS,
    /** It has a vector or postings for each chunk, so its feed includes the chunk list that a change replaced. */
    CHUNK_ROWS,
    /** One replica of each shard, named in the shard table, does work on behalf of the others. */
    OWNER,
    /**
     * An applied change can leave chunks pending. The log bounds their count, and the freshness of a shard differs
     * between its workspaces.
     */
    PENDING_CHUNKS,
    /**
     * The cost of a read grows with the workspace. Its shards are therefore small and balanced first, and the other
     * stores' shards and the searches go to its nodes.
     */
    SCANS;

    private static final Map<Role, Set<StoreTrait>> TRAITS_BY_STORE = new EnumMap<>(Map.of(
            Role.TEXT, Set.of(TITLES, ACCESS_FIELDS, CHUNK_ROWS),
            Role.METADATA, Set.of(TITLES, ACCESS_FIELDS),
            Role.VECTOR, Set.of(ACCESS_FIELDS, CHUNK_ROWS, OWNER, PENDING_CHUNKS, SCANS)));

    /** Returns false also if {@code role} is not a store. */
    public boolean appliesTo(Role role) {
        return TRAITS_BY_STORE.getOrDefault(role, Set.of()).contains(this);
    }

    /** Returns the only store with this trait. */
    public Role getStore() {
        List<Role> stores =
                TRAITS_BY_STORE.keySet().stream().filter(this::appliesTo).toList();
        if (stores.size() != 1) {
            throw new IllegalStateException("expected one store with trait=" + this + ": stores=" + stores);
        }
        return stores.getFirst();
    }
}
