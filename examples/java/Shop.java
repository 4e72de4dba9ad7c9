import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.URI;

/** A web server that calls itself for a few seconds. It has no telemetry code of its own. See docs/guide/send.md. */
public class Shop {
    /** Gives a profiler something to find. */
    static long priceCart() {
        long total = 0;
        for (long i = 0; i < 5_000_000; i++) {
            total = (total * 31 + i) % 997;
        }
        return total;
    }

    public static void main(String[] arguments) throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/checkout", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(Long.toString(priceCart()).getBytes());
            exchange.close();
        });
        server.start();
        URI checkout = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/checkout");
        for (int order = 0; order < 50; order++) {
            try (var answer = checkout.toURL().openStream()) {
                answer.readAllBytes();
            }
        }
        server.stop(0);
    }
}
