package com.worthwise.benchmarks;

import com.worthwise.benchmarks.IndexOptions.PostgresqlIndex;
import com.worthwise.benchmarks.PageChange.Chunk;
import com.worthwise.testkit.bench.ResourceUsage;
import com.worthwise.testkit.workload.EditKind;
import com.worthwise.testkit.workload.PageId;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult.Hit;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * PostgreSQL with pgvector. An edit updates the page's row in place (a HOT update), and inserts and deletes only the
 * chunks that differ. A batch is one transaction with one statement for each table and kind of change.
 */
@SuppressWarnings("InlineFormatString") // The statements are easier to read side by side.
final class PostgresqlPeer implements Peer {
    private static final int MAX_BATCH_SIZE = 100;

    private static final String CREATE_DOCUMENTS = """
            CREATE TABLE documents (
                document_key bigint, version bigint, workspace int, title text, readers text[], layout bytea,
                PRIMARY KEY (workspace, document_key)) WITH (fillfactor = 80)""";
    private static final String CREATE_CHUNKS = """
            CREATE TABLE %s (
                document_key bigint, hash bigint, workspace int, embedding halfvec(%d) STORAGE PLAIN,
                content text STORAGE PLAIN, PRIMARY KEY (workspace, document_key, hash))""";
    private static final String DOCUMENT_ROWS =
            "unnest(?, ?, ?, ?, ?, ?) AS u (workspace, document_key, version, title, readers, layout)";
    private static final String INSERT_DOCUMENTS = """
            INSERT INTO documents
            SELECT document_key, version, workspace, title, string_to_array(readers, ','), layout FROM %s""".formatted(DOCUMENT_ROWS);
    private static final String UPDATE_DOCUMENTS = """
            UPDATE documents d
            SET version = u.version, title = u.title, readers = string_to_array(u.readers, ','), layout = u.layout
            FROM %s WHERE d.workspace = u.workspace AND d.document_key = u.document_key""".formatted(DOCUMENT_ROWS);
    private static final String DELETE_DOCUMENTS = """
            DELETE FROM documents d USING unnest(?, ?) AS u (workspace, document_key)
            WHERE d.workspace = u.workspace AND d.document_key = u.document_key""";
    private static final String INSERT_CHUNKS =
            "INSERT INTO %s (workspace, document_key, hash, embedding, content) SELECT * FROM unnest(?, ?, ?, ?, ?)";
    private static final String DELETE_CHUNKS = """
            DELETE FROM %s c USING unnest(?, ?, ?) AS u (workspace, document_key, hash)
            WHERE c.workspace = u.workspace AND c.document_key = u.document_key AND c.hash = u.hash""";
    // The codes have their own table, because a scan of it reads a twentieth of the pages.
    private static final String CREATE_CODES = """
            CREATE TABLE %s_codes (
                document_key bigint, hash bigint, workspace int, code bit(%d) STORAGE PLAIN,
                PRIMARY KEY (workspace, document_key, hash))""";
    private static final String INSERT_CHUNKS_AND_CODES = """
            WITH c AS (%s RETURNING document_key, hash, workspace, binary_quantize(embedding))
            INSERT INTO %s_codes SELECT * FROM c""";
    private static final String WORKSPACE_ROWS = "(SELECT ctid, * FROM %s WHERE workspace = ?) r";
    private static final String NEAREST_CODE_ROWS = """
            (SELECT workspace, document_key, hash FROM %1$s_codes ORDER BY code <~> (SELECT ?::varbit) LIMIT ?) n,
            LATERAL (SELECT ctid, document_key, hash, embedding FROM %1$s
                WHERE workspace = n.workspace AND document_key = n.document_key AND hash = n.hash OFFSET 0) r""";
    // Ranks narrow rows, then reads pages and text in rank order only until top_k hits are readable.
    // OFFSET 0 keeps the planner from flattening a subquery.
    private static final String SEARCH = """
            SELECT c.document_key, c.hash, c.distance, d.version, d.title, d.layout,
                (SELECT content FROM %s WHERE ctid = c.row_id)
            FROM (SELECT r.ctid AS row_id, r.document_key, r.hash, %s AS distance FROM %s ORDER BY distance OFFSET 0) c,
            LATERAL (SELECT version, title, layout FROM documents
                WHERE workspace = ? AND document_key = c.document_key AND readers && ?::text[] OFFSET 0) d
            LIMIT ?""";

    private final PostgresqlCluster cluster;
    private final PeerSetup setup;
    private final int vectorOid;
    private final String binaryOids;
    private final Map<String, Long> rowCountsByTable = new ConcurrentHashMap<>();
    // Stacks, so that few backends do the work and their caches and page tables stay warm.
    private final Deque<Connection> idleWriters = new ConcurrentLinkedDeque<>();
    private final Deque<Connection> idleReaders = new ConcurrentLinkedDeque<>();

    private interface Work<T> {
        T runOn(Connection connection) throws SQLException;
    }

    PostgresqlPeer(PeerHost host, PeerSetup setup, int basePort) throws IOException, SQLException {
        this.cluster = new PostgresqlCluster(host, setup, basePort);
        this.setup = setup;
        cluster.executeSql("CREATE EXTENSION vector; CREATE EXTENSION pg_prewarm; " + CREATE_DOCUMENTS);
        cluster.executeSql(CREATE_CHUNKS.formatted(PeerSetup.SHARED_TABLE, setup.dimensions()));
        for (String table : setup.listIndexedTables()) {
            cluster.executeSql(CREATE_CHUNKS.formatted(table, setup.dimensions()));
            if (hasCodes(table)) {
                cluster.executeSql(CREATE_CODES.formatted(table, setup.dimensions()));
            }
        }
        this.vectorOid = Integer.parseInt(cluster.executeSql("SELECT 'halfvec'::regtype::oid"));
        this.binaryOids = vectorOid + "," + cluster.executeSql("SELECT 'halfvec[]'::regtype::oid");
    }

    @Override
    public void finishLoad() throws IOException, SQLException {
        for (String table : setup.listIndexedTables()) {
            long rowCount = Long.parseLong(cluster.executeSql("SELECT count(*) FROM " + table));
            rowCountsByTable.put(table, rowCount);
            if (!hasCodes(table)) {
                String method = setup.index().postgresqlIndex == PostgresqlIndex.HNSW
                        ? "hnsw (embedding halfvec_ip_ops)"
                        : "ivfflat (embedding halfvec_ip_ops) WITH (lists = " + Math.round(Math.sqrt((double) rowCount))
                                + ")";
                cluster.executeSql("CREATE INDEX ON " + table + " USING " + method);
            }
        }
        cluster.executeSql("VACUUM (FREEZE, ANALYZE)");
        cluster.startStandbys();
        cluster.executeSql("SELECT sum(pg_prewarm(oid)) FROM pg_class"
                + " WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'i')");
        cluster.executeSql("SELECT pg_stat_reset()");
    }

    @Override
    public int getMaxBatchSize() {
        return MAX_BATCH_SIZE;
    }

    @Override
    public void writeChanges(List<PageChange> changes) throws SQLException {
        List<PageChange> creations = new ArrayList<>();
        List<PageChange> updates = new ArrayList<>();
        List<PageId> deletions = new ArrayList<>();
        for (PageChange change : changes) {
            if (change.edit().kind() == EditKind.DELETE) {
                deletions.add(change.getPageId());
            } else {
                (change.edit().kind() == EditKind.CREATE ? creations : updates).add(change);
            }
        }
        useConnection(idleWriters, connection -> {
            connection.setAutoCommit(false);
            changeRows(connection, INSERT_DOCUMENTS, creations.size(), listDocumentColumns(creations));
            changeRows(connection, UPDATE_DOCUMENTS, updates.size(), listDocumentColumns(updates));
            changeRows(connection, DELETE_DOCUMENTS, deletions.size(), listKeyColumns(deletions));
            for (var entry : groupChunks(changes, PageChange::removedChunks).entrySet()) {
                List<Chunk> chunks = entry.getValue();
                String table = entry.getKey();
                for (String target : hasCodes(table) ? List.of(table, table + "_codes") : List.of(table)) {
                    changeRows(connection, DELETE_CHUNKS.formatted(target), chunks.size(), listChunkKeys(chunks));
                }
            }
            for (var entry : groupChunks(changes, PageChange::addedChunks).entrySet()) {
                List<Chunk> chunks = entry.getValue();
                String table = entry.getKey();
                String insert = INSERT_CHUNKS.formatted(table);
                String sql = hasCodes(table) ? INSERT_CHUNKS_AND_CODES.formatted(insert, table) : insert;
                changeRows(connection, sql, chunks.size(), listChunkColumns(chunks));
            }
            connection.commit();
            return true;
        });
    }

    @Override
    public List<Hit> searchChunks(Search search, float[] query) throws SQLException {
        int workspace = search.getWorkspace();
        String table = setup.getChunkTable(workspace);
        boolean scansCodes = hasCodes(table) && !search.isExact();
        List<Object> parameters = new ArrayList<>(List.of(HalfVectors.encodeVector(query)));
        if (scansCodes) {
            double rowCount = rowCountsByTable.getOrDefault(table, 0L);
            parameters.add(formatSignBits(query));
            double rerankCount = setup.index().rerankFactor * Math.sqrt(search.getTopK()) * Math.pow(rowCount, 0.25);
            parameters.add(2L * search.getTopK() + Math.round(rerankCount));
        } else {
            parameters.add(workspace);
        }
        String[] principals = Objects.requireNonNullElse(search.listPrincipals(), List.of("*"))
                .toArray(String[]::new);
        parameters.addAll(List.of(workspace, principals, search.getTopK()));
        // No vector index matches the sum.
        String distance = search.isExact() ? "(embedding <#> ?) + 0" : "embedding <#> ?";
        String sql =
                SEARCH.formatted(table, distance, (scansCodes ? NEAREST_CODE_ROWS : WORKSPACE_ROWS).formatted(table));
        return useConnection(idleReaders, connection -> {
            try (PreparedStatement statement = prepareStatement(connection, sql, parameters);
                    ResultSet rows = statement.executeQuery()) {
                List<Hit> hits = new ArrayList<>();
                while (rows.next()) {
                    hits.add(new Hit(
                            PageChange.decodeDocumentKey(workspace, rows.getLong(1))
                                    .getDocumentId(),
                            rows.getLong(4),
                            rows.getString(5),
                            ChunkLayout.findStartByte(rows.getBytes(6), rows.getLong(2)),
                            rows.getString(7).getBytes(StandardCharsets.UTF_8),
                            -rows.getDouble(3)));
                }
                return hits;
            }
        });
    }

    @Override
    public boolean containsPage(PageId id) throws SQLException {
        return !cluster.executeSql("SELECT 1 FROM documents WHERE workspace = " + id.workspace()
                        + " AND document_key = " + PageChange.encodeDocumentKey(id))
                .isEmpty();
    }

    @Override
    public boolean isAlwaysCurrent() {
        return true;
    }

    @Override
    public void refreshIndexes() {
        // A transaction updates the indexes before it commits.
    }

    @Override
    public String describeMaintenance() throws SQLException {
        return cluster.executeSql("""
                SELECT format('%s finished vacuums, %s dead rows', sum(autovacuum_count), sum(n_dead_tup))
                FROM pg_stat_user_tables""");
    }

    @Override
    public ResourceUsage readUsage(long embeddedChunkCount) throws IOException {
        return ProcessUsage.readUsage(cluster.listServers(), "pg_wal", embeddedChunkCount);
    }

    private boolean hasCodes(String table) {
        return setup.index().postgresqlIndex == PostgresqlIndex.BINARY && !table.equals(PeerSetup.SHARED_TABLE);
    }

    private static String formatSignBits(float[] vector) {
        StringBuilder bits = new StringBuilder();
        for (float value : vector) {
            bits.append(value > 0 ? '1' : '0');
        }
        return bits.toString();
    }

    /** A connection on which {@code work} fails is closed, which rolls its transaction back. */
    private <T> T useConnection(Deque<Connection> idleConnections, Work<T> work) throws SQLException {
        Connection idle = idleConnections.pollFirst();
        Connection connection = idle != null ? idle : cluster.openConnection(binaryOids);
        try {
            T result = work.runOn(connection);
            idleConnections.addFirst(connection);
            return result;
        } catch (SQLException | RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    private Map<String, List<Chunk>> groupChunks(List<PageChange> changes, Function<PageChange, List<Chunk>> selector) {
        return changes.stream()
                .flatMap(change -> selector.apply(change).stream())
                .collect(Collectors.groupingBy(
                        chunk -> setup.getChunkTable(chunk.pageId().workspace())));
    }

    private static List<Object> listKeyColumns(List<PageId> ids) {
        return new ArrayList<>(List.of(
                ids.stream().mapToInt(PageId::workspace).toArray(),
                ids.stream().mapToLong(PageChange::encodeDocumentKey).toArray()));
    }

    private static List<Object> listDocumentColumns(List<PageChange> changes) {
        List<Object> columns =
                listKeyColumns(changes.stream().map(PageChange::getPageId).toList());
        columns.add(changes.stream().mapToLong(PageChange::version).toArray());
        columns.add(
                changes.stream().map(change -> change.edit().page().getTitle()).toArray(String[]::new));
        columns.add(changes.stream()
                .map(change ->
                        String.join(",", PageChange.listReaders(change.edit().page())))
                .toArray(String[]::new));
        columns.add(changes.stream().map(PageChange::layout).toArray(byte[][]::new));
        return columns;
    }

    private static List<Object> listChunkKeys(List<Chunk> chunks) {
        List<Object> columns = listKeyColumns(chunks.stream().map(Chunk::pageId).toList());
        columns.add(chunks.stream().mapToLong(Chunk::hash).toArray());
        return columns;
    }

    private List<Object> listChunkColumns(List<Chunk> chunks) {
        List<Object> columns = listChunkKeys(chunks);
        columns.add(HalfVectors.encodeArray(
                chunks.stream()
                        .map(chunk -> chunk.computeVector(setup.dimensions()))
                        .toList(),
                vectorOid));
        columns.add(chunks.stream().map(Chunk::text).toArray(String[]::new));
        return columns;
    }

    private static void changeRows(Connection connection, String sql, int expectedCount, List<Object> columns)
            throws SQLException {
        if (expectedCount == 0) {
            return;
        }
        try (PreparedStatement statement = prepareStatement(connection, sql, columns)) {
            int rowCount = statement.executeUpdate();
            if (rowCount != expectedCount) {
                throw new SQLException("rowCount=" + rowCount + " expectedCount=" + expectedCount + " for " + sql);
            }
        }
    }

    /** The JDBC driver caches the server-side statement by its text. */
    private static PreparedStatement prepareStatement(Connection connection, String sql, List<Object> parameters)
            throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int i = 0; i < parameters.size(); i++) {
            statement.setObject(i + 1, parameters.get(i));
        }
        return statement;
    }
}
