import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/** Runs {@code allWritesSucceedAfterALargeBurst} in one JVM, on the simulator's test class path. Arguments: FIRST_SEED LAST_SEED. */
public final class RunSeeds {
    public static void main(String[] arguments) throws ReflectiveOperationException {
        Class<?> testClass = Class.forName("io.rondo.simulator.scenario.ContentionScenarioTest");
        Constructor<?> constructor = testClass.getDeclaredConstructor();
        Method test = testClass.getDeclaredMethod("allWritesSucceedAfterALargeBurst", int.class);
        constructor.setAccessible(true);
        test.setAccessible(true);
        for (int seed = Integer.parseInt(arguments[0]); seed <= Integer.parseInt(arguments[1]); seed++) {
            System.setProperty("rondo.seed", String.valueOf(seed));
            for (int tokenCount : new int[] {300, 1000}) {
                try {
                    test.invoke(constructor.newInstance(), tokenCount);
                    System.out.println("PASS " + seed + " " + tokenCount);
                } catch (InvocationTargetException e) {
                    System.out.println("FAIL " + seed + " " + tokenCount + " " + e.getCause());
                }
            }
        }
    }
}
