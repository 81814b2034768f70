package com.worthwise.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the selection of a proxy. Nothing is resolved or contacted. */
class HttpProxyTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            http://model.example/      | ''                    | true
            https://model.example/     | ''                    | false
            http://localhost:81/       | ''                    | false
            http://127.0.0.2/          | ''                    | false
            http://[::1]:81/           | ''                    | false
            http://model.example/      | *                     | false
            http://a.Model.example/    | 'x, .model.example'   | false
            http://amodel.example/     | model.example         | true
            http://my_model:81/        | my_model:81           | false
            http://my_model:82/        | my_model:81           | true
            http://192.0.2.7/          | 192.0.2.0/24,fd00::/8 | false
            http://198.51.100.7/       | 192.0.2.0/24,fd00::/8 | true
            """)
    void followsTheSchemeAndTheExclusions(URI url, String exclusions, boolean expectedProxy) {
        HttpProxy proxy = HttpProxy.findProxy(url, Map.of("HTTP_PROXY", "proxy.example:3128", "no_proxy", exclusions));
        assertThat(proxy != null).isEqualTo(expectedProxy);
    }

    @Test
    void decodesCredentialsAndKeepsThemOutOfErrors() {
        URI url = URI.create("https://model.example/");
        HttpProxy proxy = HttpProxy.findProxy(url, Map.of("https_proxy", "http://ann:p%40ss@my_proxy:3128/"));
        assertThat(proxy.address()).isEqualTo(InetSocketAddress.createUnresolved("my_proxy", 3128));
        assertThat(proxy.headers().get("proxy-authorization")).isEqualTo("Basic YW5uOnBAc3M=");
        assertThatThrownBy(() -> HttpProxy.findProxy(url, Map.of("https_proxy", "socks5://ann:secret@proxy.example")))
                .hasMessageContaining("HTTPS_PROXY")
                .hasMessageNotContaining("secret");
    }
}
