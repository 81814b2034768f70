package com.worthwise.kafka;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Keeps one page for each row or key of its topics. */
public final class WorthwiseSinkConnector extends SinkConnector {
    static final String VERSION = Objects.requireNonNullElse(
            WorthwiseSinkConnector.class.getPackage().getImplementationVersion(), "unpackaged");

    private Map<String, String> properties = Map.of();

    @Override
    public String version() {
        return VERSION;
    }

    @Override
    public ConfigDef config() {
        return SinkSettings.DEFINITION;
    }

    @Override
    public void start(Map<String, String> connectorProperties) {
        SinkSettings.parseProperties(connectorProperties);
        properties = connectorProperties;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return WorthwiseSinkTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTaskCount) {
        return Collections.nCopies(maxTaskCount, properties);
    }

    @Override
    public void stop() {}
}
