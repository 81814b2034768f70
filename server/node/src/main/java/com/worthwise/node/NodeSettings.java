package com.worthwise.node;

import com.worthwise.backup.job.BackupSettings;
import com.worthwise.consensus.replica.ConsensusSettings;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.gateway.GatewaySettings;
import com.worthwise.gateway.admission.LimitSettings;
import com.worthwise.log.LogSettings;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.runtime.RuntimeSettings;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.store.StoreSettings;
import com.worthwise.vector.VectorSettings;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The settings of all modules. */
public final class NodeSettings {
    /** In key order. */
    public static final List<Setting<?>> ALL = Stream.of(
                    RuntimeSettings.ALL,
                    ClusterSettings.ALL,
                    ConsensusSettings.ALL,
                    BackupSettings.ALL,
                    EmbedderSettings.ALL,
                    LogSettings.ALL,
                    ControlSettings.ALL,
                    StoreSettings.ALL,
                    VectorSettings.ALL,
                    LimitSettings.ALL,
                    GatewaySettings.ALL)
            .flatMap(List::stream)
            .sorted(Comparator.comparing(Setting::key))
            .toList();

    /** Those that SIGHUP applies to a running node. */
    public static final List<Setting<?>> RELOADABLE = List.of(
            LimitSettings.SEARCHES_PER_SECOND,
            LimitSettings.WRITES_PER_SECOND,
            LimitSettings.MAX_CHUNKS,
            RuntimeSettings.TLS_CERTIFICATE_FILE,
            RuntimeSettings.TLS_KEY_FILE,
            RuntimeSettings.TLS_CA_FILE,
            EmbedderSettings.API_KEY_FILE,
            ControlSettings.REPAIR_DELAY,
            ControlSettings.REPAIR_DOMAIN_DELAY,
            ControlSettings.BALANCE_DELAY,
            ControlSettings.STALL_TIMEOUT,
            ControlSettings.MAX_COPIES_PER_NODE,
            ControlSettings.MIN_FREE_DISK,
            ControlSettings.MAX_SHARD_CHUNKS,
            ControlSettings.MAX_SHARD_BUSY_PERCENT,
            ControlSettings.MAX_PARTITION_BYTES,
            ControlSettings.MAX_PARTITION_WRITES_PER_SECOND,
            ControlSettings.HOT_WORKSPACE_WRITES_PER_SECOND);

    private NodeSettings() {}

    /** Returns {@link #ALL}, and the settings of the named embedders that {@code settings} mention. */
    public static List<Setting<?>> listDeclarations(Settings settings) {
        return Stream.concat(ALL.stream(), EmbedderSettings.listNamedSettings(settings, EmbedderSettings.ALL).stream())
                .toList();
    }

    /** Returns {@link #RELOADABLE}, and the key files of the named embedders of {@code startSettings}. */
    static List<Setting<?>> listReloadable(Settings startSettings) {
        return Stream.concat(
                        RELOADABLE.stream(),
                        EmbedderSettings.listNamedSettings(startSettings, List.of(EmbedderSettings.API_KEY_FILE))
                                .stream())
                .toList();
    }
}
