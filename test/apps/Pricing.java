/** Spends two seconds in one method, by way of a lambda, for the JDK's flight recorder to find. */
public class Pricing {
    static long total = 1;

    static void discount() {
        for (long i = 0; i < 1_000_000; i++) {
            total = total * 31 + i % 7;
        }
    }

    public static void main(String[] arguments) {
        Runnable task = () -> discount();
        for (int i = 0; i < 1500; i++) {
            task.run();
        }
    }
}
