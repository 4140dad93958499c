import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** Runs the classes or methods that the arguments name, in their order, and exits with 1 at the first failure. */
public class FirstFailure {
    public static void main(String[] selectors) {
        var launcher = LauncherFactory.create();
        for (String selector : selectors) {
            var request = LauncherDiscoveryRequestBuilder.request()
                    .selectors(
                            selector.contains("#")
                                    ? DiscoverySelectors.selectMethod(selector)
                                    : DiscoverySelectors.selectClass(selector));
            launcher.execute(request.build(), new TestExecutionListener() {
                @Override
                public void executionFinished(TestIdentifier test, TestExecutionResult result) {
                    if (result.getStatus() == TestExecutionResult.Status.FAILED) {
                        String cause = result.getThrowable().orElseThrow().toString().replaceAll("\\s+", " ");
                        System.out.println("DETECTED " + selector.replaceAll(".*\\.", "") + " " + test.getDisplayName()
                                + " " + cause.substring(0, Math.min(160, cause.length())));
                        Runtime.getRuntime().halt(1);
                    }
                }
            });
        }
        System.exit(0);
    }
}
